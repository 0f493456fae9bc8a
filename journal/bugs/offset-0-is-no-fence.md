# `OFFSET 0` and `MATERIALIZED` did not hold back a reader's test

**How it showed.** `SELECT * FROM (SELECT code::int n FROM sale JOIN numeric_sale USING (id) OFFSET
0) z WHERE n > 1` got `22P02` for a row that the join drops. So did the same with `MATERIALIZED`.
These are the two ways in which PostgreSQL's users prevent just that.

**Cause.** The optimizer removes an offset of zero, and the binder ignored `MATERIALIZED`.

**Fix.** Both get the barrier that views have, which only plain comparisons pass.

**Test.** `tests/sql/guarded_values.slt`.

**Cost.** The joins within such a query are no longer reordered with its reader's. A correlated
`MATERIALIZED` query is decorrelated in the general way, which reads the outer rows twice.
