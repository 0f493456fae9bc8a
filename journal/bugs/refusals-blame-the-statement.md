# Two things that are not supported were reported as mistakes

**How it showed.** `CREATE FUNCTION` got `22004` if a parameter was a frame's offset. A subquery in
the `RETURNING` of a change with a join got `42P01` or `42703` if it read no table, as with
`VALUES`.

**Cause.** A function's body is checked with nulls for its parameters. And `RETURNING` knew a
subquery only by its tables, so the names within any other were sought in the join.

**Fix.** Both get `0A000`, as documented.

**Test.** The ends of `tests/sql/sql_functions.slt` and `tests/sql/update_and_delete.slt`.

**Cost.** An offset that really is null also gets `0A000`, in a function that has a null argument.
