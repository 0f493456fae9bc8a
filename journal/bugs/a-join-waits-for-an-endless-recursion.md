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

**A recursion with a condition** may be endless too. If its step reads no table and has no upper
bound, its lateral subqueries are run row by row when a limit may stop the query. And a limit of a
million rows or more does not count as an end if it lies beneath another.

**Still open.** The same was tried for steps with a join, and for correlated recursions with a
condition. An independent review, by a model, showed that a `LIMIT` then took a hierarchy of 100,000
rows from 0.06 s to over 15 s, and a greatest common divisor for each row from 0.22 s to as much.
Those are commoner than the hang, so both were undone.

**What an independent review of the fix, by a model, found.** A recursion that its own `LIMIT` had
ended was run again for each outer row: over 20 s, for 8 ms. It is joined again.

**A limit whose count is a subquery** did not end one either, as a later independent review, by a
model, found. It was a test of the rows' positions. Over such a recursion the counts are now
computed first, and given to a subplan with a plain limit. That review's other case, a correlated
`LIMIT` over a recursion with a condition, stays open: running it for each row would slow a finite
countdown as the undone fixes did.
