# A volatile list within a correlated subquery was computed once for all outer rows

**How it showed.** `FROM t, LATERAL (VALUES (nextval('s'), k), (nextval('s'), 0)) l` gave every
second row the same number. So did `SET id = (SELECT n FROM (SELECT nextval('s')) v (n) WHERE k >
0)`, and likewise with `random()`, over a table or a series, and in `SET (a, b) = (..)`. Also, a
`WHERE` over a `VALUES` list with a subquery or an outer column skipped the `nextval` or `setval` of
the rows that it rejected.

**Cause.** Decorrelation computes once any part of a subquery that refers to no outer column, and
joins it to the outer rows. PostgreSQL runs the whole subquery again for each. The `WHERE` was
pushed beneath the calls.

**Fix.** A volatile call over listed rows is made to refer to the outer rows before they are joined.
So is a call with effects, such as `nextval`, over any rows, and also before its subquery is shared
among several columns. What PostgreSQL computes once is left alone: a `WITH` query, a
function in `FROM`, an uncorrelated subquery, and a subquery so simple that it becomes a join. A
list with effects gets the limit that keeps conditions out of a `WITH` query.

**Test.** `tests/sql/volatile_lists.slt`.

**Cost.** Such a part is computed for each outer row, and those rows are tagged and materialized. A
condition such as `v.k = t.k` still moves beneath the call and becomes the key of a join. If it
cannot, as with a `LIMIT` between them, the call is made for each pair of rows, as in PostgreSQL.
Each such subquery also makes the plan larger: two `IN` subqueries in one select list, each over a
union of branches that draw, now get `0A000` for having over 10,000 steps. And a `CASE` does not
guard a subquery of `IN` whose shared rows now refer to the outer query.

A derived table that draws and is joined to another table within the subquery is also computed for
each outer row. With 2,000 and 100,000 rows that went from 0.13 s to over 2.5 s, and was cancelled.

**A failed attempt.** Calls without effects were made for each outer row too, over tables and
series. But PostgreSQL often hashes such rows once, and sampling relies on that: `EXISTS` over
`ORDER BY random() LIMIT 500` then chose 487 or 506 rows. Lateral subqueries over a sample of
100,000 rows went from 0.1 s to over 15 s. That was worse than the bug, and was undone.

**Still open.** A call is still made once for all outer rows in these places:

- In an uncorrelated recursion, or beneath uncorrelated grouping sets. Decorrelation cannot carry
  the outer rows through those sets, so a call with effects there gets `0A000`.
- Where its rows are materialized for a further subquery.
- In a lateral subquery whose only outer reference is in its select list.
- If it has no effects: over a table or a series, or in a subquery of `IN` or `SET (a, b) = (..)`.
