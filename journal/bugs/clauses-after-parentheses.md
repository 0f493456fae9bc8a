# A limit within parentheses came before the sort outside them

**Found by** a model, which compared the neighbours of [an invalid
form](invalid-forms-are-answered.md) with PostgreSQL.

**How it showed.** `(SELECT n FROM t LIMIT 1) ORDER BY n DESC` gave any row, where PostgreSQL gives
the greatest. `(.. LIMIT 2) OFFSET 1` gave one row for two.

**Cause.** `sqlparser` reads two queries there. To PostgreSQL they are one.

**Fix.** The parser moves the outer clauses within, if a limit or an offset is there.

**Test.** `tests/sql/parentheses.slt`. No case had clauses on both sides whose order mattered.

**Cost.** A view that is written so now gives PostgreSQL's rows, and not its former ones.
