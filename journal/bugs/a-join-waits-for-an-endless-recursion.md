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

**Still open.** A recursion with a join or a condition may be endless too, as over a cycle in a
graph. Running all of those row by row would make the walk of a hierarchy for each row of a large
table take hours.

**What an independent review of the fix, by a model, found.** A recursion that its own `LIMIT` had
ended was run again for each outer row: over 20 s, for 8 ms. It is joined again.
