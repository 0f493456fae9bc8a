# A column named `user` needed its quotes after a qualifier

**How it showed.** `SELECT t.user` and `t.current_date` were taken for calls of functions, and
`t.null` and `t.true` for mistakes. In PostgreSQL any word after a qualifier is a name.

**Cause.** `sqlparser` reads what follows the period as an expression.

**Fix.** A reserved word after a period is quoted before parsing, unless a parenthesis follows it.
Being quoted, it stays a name in a stored expression whose qualifier is later left out.

**Test.** `tests/sql/column_references.slt`.

**Cost.** `pg_catalog.current_user` without parentheses is now a column, as in PostgreSQL.
