# An upsert and a `MERGE` applied the wrong policies

**Found by.** An independent review of roles, privileges and policies, by a model.

**How it showed.** The `WHERE` of an upsert saw nulls in a row that its user could read but not
update. So a forbidden change was skipped in silence, and an unchanged row got `42501`. A `MERGE`
that read no column changed too few rows, and `ON CONFLICT DO NOTHING RETURNING 1` was refused.

**Cause.** The old row of an upsert was hidden unless it passed the policies for `UPDATE` too. A
`MERGE` and an upsert's `RETURNING` applied those for `SELECT` without asking whether a column is
read.

**Fix.** Only the policies for `SELECT` hide the old row, and they apply only to a change that reads
a column.

**Test.** [`policies_of_changes.slt`](../../tests/sql/policies_of_changes.slt). The earlier cases
always read a column, and hid the same rows from both commands.

**Cost.** None.

**What remains.** An upsert still finds nulls in a row that its user may not read. PostgreSQL
evaluates `WHERE` on the real row, which lets the user test its values.
