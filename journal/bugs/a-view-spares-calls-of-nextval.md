# A view drew no numbers if its reader did not use them

**Found by** an independent review of the fixes of volatile calls, by a model.

**How it showed.** `SELECT count(*)` of a view with `nextval` drew no number. PostgreSQL draws one
for each row.

**Cause.** A view is bound as a query of its own, and so missed the step that keeps the effects of a
derived table.

**It is open.** Views were made to take that step too. An independent review of that fix, by a
model, showed that a limit does not pass it. `LIMIT 2` over a view then drew 8,192 numbers, and used
up a small sequence. That is the commoner query, so the fix was undone. A derived table has always
drawn a whole batch in that way. Both need a limit that can pass the step.

**Cases.** `tests/open_bugs/test_rare_corners_of_queries.py`.
