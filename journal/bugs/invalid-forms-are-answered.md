# Some invalid statements were answered

**Found by** changing single tokens of valid queries, and comparing with PostgreSQL.

**How it showed.** `a = 1 = true`, `ROLLUP ((), a)` and a second `ORDER BY` or `LIMIT` after a query
in parentheses were answered. Each could be meant in two ways.

**Cause.** `sqlparser` reads more than PostgreSQL's grammar does.

**Fix.** A pass over the tree refuses them with `42601`. It skips the texts that the catalog keeps,
or a dump would lose a table whose check an earlier release had accepted.

**Test.** `tests/sql/invalid_forms.slt`.

**Cost.** One more walk over each statement's tree. Not measured.

**What is left.** An alias such as `year` without `AS`, a change of type for a column that the same
statement adds, and an `avg` near `1e308` are still answered. Each has only one meaning, so refusing
it would only break programs that work.
