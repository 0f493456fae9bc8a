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

**The second attempt** makes those calls again only where PostgreSQL 15 does whatever its plan
(`pairing.rs`). It reads a scan, a sort, a limit, a window and a total again each time. It may keep
the input of a join, a hashed grouping, and the rows of an `EXISTS` that only equalities pick from.
There either answer is right, and the call is still made once. `TABLESAMPLE` takes the same rows
each time, and a call whose result nobody reads is left alone. An equality with the outer row is
copied beneath the call, so it stays the key of a hash join.

Two places where `nextval` was drawn once are fixed too. Rows that were shared only because a
further subquery reads them twice are now told from those of a `WITH` query. And a lateral subquery
with a limit, a sort or an aggregate counts as run by itself even if only its select list refers to
the outer row. An uncorrelated recursion was listed as a third, but PostgreSQL keeps its rows too.
The tests are in `tests/sql/volatile_tables.slt`.

**What that cost.** Without an equality, the call is made for each pair of rows, and the subquery
takes as long as one that makes the call itself. In a debug build on a busy machine:

| for each outer row | outer rows | before | after |
| --- | --- | --- | --- |
| one of 100,000 rows, by an equality | 100,000 | under 0.7 s | under 0.7 s |
| `ORDER BY random() LIMIT 1` of 100,000 rows | 100 | under 0.1 s | 2.9 s |
| `LIMIT 1` of 100,000 rows, where PostgreSQL stops at the first | 100 | under 0.1 s | 3.1 s |
| `IN` of 100 of 100,000 rows, by an equality | 100,000 | under 0.1 s | 2.4 s |
| `string_agg` of 8 random letters | 100,000 | 0.1 s | 13 s |

The last is the time of `string_agg` with that many groups, with or without a volatile call. An
equality in the `ON` of a lateral join is outside the subquery, and does not narrow its pairs.
Decorrelation cannot carry the outer rows through grouping sets. So a call beneath them gets `0A000`
if it has effects, or if they have a grand total, which PostgreSQL never keeps.

**The review** compared about 5,000 generated statements with PostgreSQL. They had such calls
beneath joins, groupings, windows, limits and set operations, with nulls, repeated outer rows and
keys of other types. Sampling, random assignment, `UPDATE`, `MERGE`, views and functions were tried
by hand. No row was lost or doubled. Three things were mended:

- A simple lateral subquery counted as run by itself if it had a correlated subquery of its own, so
  it made every pair where PostgreSQL makes one hash join. With 5,000 and 20,000 rows that went from
  under 0.1 s to over 4 s. A call is now made again only beneath a step that is run by itself.
- Some statements now had [two keys of one name](join-keys-differ-only-in-casts.md).
- A call in the condition of an inner or left join was made once.

With an equality in its `ON`, a lateral subquery that sorts or has an `OFFSET` is slow in PostgreSQL
too. But once the outer table is analyzed, PostgreSQL may keep a lateral subquery's rows for each
distinct outer value, and then repeats its random choices. Here each row gets its own. For 5,000
rows with five values, over a sample of 20,000, that takes over 4 s against 0.1 s.

**What was left.** A call was still made once beneath a limit or grouping sets, in the condition of
a right or full join, and in a subquery of `IN` or `SET (a, b) = (..)`. Such a subquery is now [run
for each outer row](../effects.md), which has replaced the analysis above. The test is
`tests/sql/subplans.slt`.
