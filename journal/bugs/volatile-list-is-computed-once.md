# A volatile list within a correlated subquery was computed once for all outer rows

**How it showed.** `FROM t, LATERAL (VALUES (nextval('s'), k), (nextval('s'), 0)) l` gave every
second row the same number. So did `SET id = (SELECT n FROM (SELECT nextval('s')) v (n) WHERE k >
0)`, and likewise with `random()`.

**Cause.** Decorrelation computes once any part of a subquery that refers to no outer column, and
joins it to the outer rows. PostgreSQL runs the whole subquery again for each.

**Fix.** A volatile call over listed rows, or over one aggregated row, is made to refer to the outer
rows before they are joined. What PostgreSQL computes once is left alone: a `WITH` query, a function
in `FROM`, an uncorrelated subquery, and a subquery so simple that it becomes a join.

**Test.** `tests/sql/volatile_lists.slt`.

**Cost.** Such a list is computed for each outer row, and those rows are tagged and materialized.

**Still open.** The call is made once for all outer rows if it is over a table or a series that the
outer row does not restrict first, as in `(SELECT n FROM (SELECT nextval('s') n, k FROM u) v WHERE
v.k = t.k)`. The same cure would make the call for each pair of rows, where PostgreSQL moves the
condition beneath it, and so would turn a join of two large tables into their product. A list is
also still computed once beneath uncorrelated grouping sets, if its rows are materialized for
another subquery or for `SET (a, b) = (..)`, or in a lateral subquery whose only outer reference is
in its select list.

Also, a `WHERE` over a `VALUES` list with a subquery or an outer column is pushed beneath its calls,
and skips those of the rows that it rejects. No number is repeated, but a `setval` can be lost. The
limit that keeps conditions out of a `WITH` query cured this for uncorrelated lists. It was left out
because it has not been tested with the reading of a list in turn, which a limit brings about.
