# A subquery or a call that a view repeated did not keep its meaning

**How it showed.** A view that grouped, and had `(SELECT count(*) FROM event WHERE at >
'2024-01-01')` twice, gave two different counts in another time zone. A `REFRESH` there stored them.
`CREATE VIEW .. SELECT f(a) .. GROUP BY f(a)` got `42883` if `f` reads a table, and so did `ORDER BY
f(a)`. A repeated key with a subquery and a date in it got `42803`.

**Cause.** A view's text is edited when it is defined, at the places that the binder notes: literals
get their values, and calls their schemas. But an expression that repeats an earlier subquery takes
that one's value without being bound, so nothing in it was noted. Its literals stayed as they were
written, and its calls were taken for those of built-in functions.

**Fix.** While places are noted, a repeated expression is bound too, and that value is dropped. This
also holds for the names of tables, which are edited when a view is shown after a rename.

**What was tried against it.** Thirteen subqueries and calls were each repeated in nine kinds of
view, which were read in another time zone, and again after renames and a new column. The rows were
PostgreSQL's. A repeated call of a volatile function that reads a table can still get `42803`.

**Test.** `tests/sql/repeats_in_views.slt`. Repeated subqueries had been tested only outside views.

**Cost.** None when a view is read. A view that was made before the fix must be made again.
