# Restoring one table left a gap in its series

**Found by** an independent review of backups, by a model.

**How it showed.** After `restore --table` from a series, the whole system could not be restored to
any time between the last backup and that moment.

**Cause.** The new table's history is cut, so that `AS OF` cannot show it half filled. A backup did
not know when a table was made, and took the cut for a loss. No test backed up a system after a
restore into it, and then restored an earlier time.

**Fix.** A backup knows each table's lifetime, and the cut is now at the very commit that makes the
table.

**Test.** `a_time_has_its_own_tables_columns_sequences_and_grants`.

**Cost.** None.
