# A view drew no numbers if its reader did not use them

**Found by** an independent review of the fixes of volatile calls, by a model.

**How it showed.** `SELECT count(*)` of a view with `nextval` drew no number. PostgreSQL draws one
for each row.

**Cause.** A view is bound as a query of its own, and so missed the step that keeps the effects of a
derived table.

**What failed.** Views were made to take that step too. An independent review of that fix, by a
model, showed that a limit does not pass it. `LIMIT 2` over a view then drew 8,192 numbers, as it
always had over a derived table, and so the fix was undone.

**The fix of derived tables.** The gateway works out from the top of its plan how many rows each
node is asked for. A node that draws gets just those rows, or one at a time if a filter or the like
lies between it and the limit. Moving the limit in the logical plan was rejected, since a reader's
condition would then have followed it down, and spared calls.

Two relatives drew too few. The parser dropped `LIMIT ALL`, which keeps conditions out of its query.
And the optimizer copied a range across a join's key, where PostgreSQL copies only an equality.

At first the limit also cut short a function in `FROM`, which PostgreSQL runs to its end. Such a
function's rows now pass a sort if it has effects.

**Test.** `tests/sql/draws_under_limits.slt`. No test had counted the draws beneath an outer limit.

**Cost.** Rows are computed singly between a limit and a filter of drawn numbers.

**What failed next.** Views took the step once more. An independent review, by a model, showed that
a join or a sort of sorted rows still took a whole batch, and so used up a sequence that the reader
did not even select. That part was undone again.

**The fix of views.** They take the step, and the limit now passes those nodes too. A sort whose
input is known to be in order becomes a plain limit. A join asks the side that it streams for one
row at a time, and is run with batches of one row, since it would otherwise wait to fill one.
Swapping a join's sides to stream the one that draws was rejected: the other may not fit in memory.

**Still open.** The side that a join keeps is read whole, as it is in PostgreSQL, whose plan may
keep the other. So is a sorted subquery that is joined, since its order is restored by a sort.
A cursor draws a batch ahead, now also of a view whose number it does not select.
That case is in `tests/open_bugs/test_rare_corners_of_queries.py`.
