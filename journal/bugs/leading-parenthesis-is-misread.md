# A key of `ROLLUP` that began with a parenthesis was refused

**How it showed.** `GROUP BY ROLLUP ((a + 1) * 2)` got `0A000`, and so did such a key or a subquery
in `CUBE` and `GROUPING SETS`. So did a list within a list, and a column named `rollup` or `cube`.

**Cause.** `sqlparser` takes a parenthesis at the start of such an item for that of a list of keys,
and never reconsiders.

**Fix.** Each item that begins with a parenthesis gets another pair before it is parsed, so what was
written is always read as an expression. The binder takes a row, at any depth, for a list of keys,
as PostgreSQL does. The two words are keywords only before a parenthesis.

**Test.** `tests/sql/parentheses.slt`.

**Cost.** None.
