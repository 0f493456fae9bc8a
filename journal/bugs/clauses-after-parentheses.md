# A limit within parentheses came before the sort outside them

**Found by** a model, which compared the neighbours of [an invalid
form](invalid-forms-are-answered.md) with PostgreSQL.

**How it showed.** `(SELECT n FROM t LIMIT 1) ORDER BY n DESC` gave any row, where PostgreSQL gives
the greatest. `(.. LIMIT 2) OFFSET 1` gave one row for two.

**Cause.** `sqlparser` reads two queries there. To PostgreSQL they are one.

**Fix.** The parser moves the outer clauses within, if a limit or an offset is there.

**Test.** `tests/sql/parentheses.slt`. No case had clauses on both sides whose order mattered.

**Cost.** A view that is written so now gives PostgreSQL's rows, and not its former ones.

**A relative,** found by an independent review of that fix, by a model: without a limit the order
stayed outside, so `(SELECT DISTINCT ON (b) ..) ORDER BY b, a` picked any row of each group, and an
order by a column that is no result was refused. The binder now hands the order to the `SELECT`
within. Moving it in the parser was rejected, since a stored view may sort by an expression of its
results' aliases, which only the outer query can bind. Such an order is still applied outside.
