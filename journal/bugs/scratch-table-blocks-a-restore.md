# A scratch table that was given up kept everything else from being restored

**Found by** an independent review of the fixes of backups, by a model. It was never released.

**How it showed.** A table was made and dropped between two backups, and outgrew `undo_budget`.
`restore --at` of the whole system was refused for every time in its life. The release before had
restored those times without it.

**Cause.** A time needed the rows of every table that it had. No test cut a dropped table.

**Fix.** Such a table is left out, with what depends on it, and the restore names them. Its times
are still not listed as covered, and a backup that has the table is preferred. The time is still
refused if the table was there at the backup before, or if a policy of another table needs it, since
that policy may hide rows.

**What was rejected.** Restoring the table as empty would have later queries answer wrongly, with no
error.

**Test.** `a_time_is_restored_without_a_scratch_table_that_was_given_up`.

**Cost.** A field in the manifest.
