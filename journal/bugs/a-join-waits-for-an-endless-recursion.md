# A subquery waited for all the rows of an endless recursion

**Found by** an earlier review, by a model. It was among the known issues.

**How it showed.** A `LIMIT` did not end `SELECT 1 UNION ALL SELECT n + 1 FROM r` if its rows met a
lateral subquery first, or if it was within a correlated subquery.

**Cause.** Both became joins, which take the distinct values of all their outer rows, and apply a
limit only afterwards.

**Fix.** If a recursion's step can drop no row, such subqueries are run for each row, as subplans.

The new test found a relative. Under a plain `WHERE n = 10 LIMIT 1`, the filter kept its one row
until it had a full batch. A filter of a recursion now passes each round on.

**Test.** `tests/sql/endless_recursion.slt`.

**Cost.** A recursion without a condition that only `UNION` ends now has its subqueries run row by
row.

**A recursion with a join or a condition** may be endless too, as over a cycle in a graph. Its
lateral subqueries are now run row by row if a limit, with no sort or grouping before it, may stop
the query. So is a correlated subquery with such a limit, if the step reads no table and has no
upper bound. A limit of a million rows or more beneath that one does not count as an end.

**Still open.** Any other correlated recursion is joined. With every step that reads no table run
row by row, one that ends at `n < 50` timed out after 4 s for 30,000 outer rows, in a development
build. The walk of a hierarchy for each row of a large table would take hours.

**What an independent review of the fix, by a model, found.** A recursion that its own `LIMIT` had
ended was run again for each outer row: over 20 s, for 8 ms. It is joined again.
