# A view drew no numbers if its reader did not use them

**Found by** an independent review of the fixes of volatile calls, by a model.

**How it showed.** `SELECT count(*)` of a view with `nextval` drew no number. PostgreSQL draws one
for each row.

**Cause.** A view is bound as a query of its own, and so missed the step that keeps the effects of a
derived table.

**Fix.** Views take that step too.

**Test.** `tests/sql/conditions_over_draws.slt`, which had only derived tables.

**Cost.** None is known.
