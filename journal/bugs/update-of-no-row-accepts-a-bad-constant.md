# An UPDATE that found no row accepted a constant that was too long

**How it showed.** `UPDATE t SET v = 'abcd'` succeeded for a `varchar(3)` if no row matched, by key
and in bulk. PostgreSQL gives `22001`.

**Cause.** Nothing is computed for no rows, and the folding of constants leaves its errors for
execution.

**Fix.** The binder computes each constant that a query assigns to a column. A keyed update that
finds no row computes its constants and parameters.

**Test.** `tests/sql/unused_constants.slt`.

**Cost.** A value such as `now()` or `current_user` counts as a constant here. If it does not fit
its column, a statement that finds no row now fails, where PostgreSQL lets it pass.
