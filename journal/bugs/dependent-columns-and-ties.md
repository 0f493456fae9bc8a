# A primary key's other columns were refused under grouping sets, and `WITH TIES` after parentheses

**How it showed.** `SELECT v FROM t GROUP BY k, ROLLUP (w)` got `42803` although `k` is the primary
key. `(SELECT k FROM t ORDER BY v) FETCH FIRST 1 ROW WITH TIES` got `42601`.

**Cause.** Columns that depend on a key were looked for only where there was one grouping set. And
`WITH TIES` looked for `ORDER BY` only in its own query.

**Fix.** If every set has a table's primary key, the other columns that are used are added to every
set. One that is a key already stays null for the sets that lack it. `WITH TIES` takes the order of
a query in parentheses that has no limit of its own, as in PostgreSQL.

`GROUPING` of a column that was only added so gave 0. That was true of the column, but PostgreSQL
refuses it with `42803`, and now so do we.

**Test.** `tests/sql/keys_and_ties.slt`.

**Cost.** None.
