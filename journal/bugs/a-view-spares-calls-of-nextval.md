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

**What failed the third time.** Views took the step again, and the limit was made to pass a needless
sort, and a join, which then ran with batches of one row. An independent review, by a model, found
that a join of 300,000 rows under a limit that it never reached went from 0.2 s to 5 s. And a lookup
of one row by way of a join drew a number for each of the view's 3,000, where PostgreSQL draws one.

**The fix of views.** Only the part for sorts stayed: one whose input is known to be in order
becomes a plain limit. A view's unused calls are kept by a pass over the finished statement, where
no join lies above the view, nor a grouping under a limit. There the count depends on no plan.
A union stops the pass too, since a further review found that each mention of a `WITH` query drew.

**What is left.** Any other view draws nothing if its number is not used, and too much under a limit
if it is. A cursor draws ahead, now also of a view whose number it does not select. A result with
drawn numbers is held until it is complete, so that a lost worker cannot change rows that were sent,
and an exact count would give that up. Leaving cursors out of the pass was rejected too: one that is
read to its end would again draw nothing, where it now agrees with PostgreSQL. No number is given
twice, so the manual now promises unique numbers and not a count of draws.
