# After a change in `WITH`, a row that a join matched twice was counted twice

**How it showed.** `WITH d AS (DELETE ..) UPDATE t SET .. FROM generate_series(1, 2)` said `UPDATE
4` for two rows. Each was changed once, as it should be.

**Cause.** Such a change is staged, and its count was that of the staged rows. Repeats are left
among those unless something reads them, since a slice ignores a second change of a row.

**Fix.** The count is that of the rows which the slices changed.

**Test.** `tests/sql/order_of_changes_in_with.slt`.

**Cost.** None.
