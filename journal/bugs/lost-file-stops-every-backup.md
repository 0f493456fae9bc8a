# A lost file stopped every incremental backup, even after its table was emptied

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A segment was lost on both copies, and its table was truncated, as the manual
advises. `--new-chain` then failed with that file's name.

**Cause.** A backup reads the replaced table too, and any unreadable file ended it. No test had both
a lost file and a series.

**Fix.** A table that has been dropped or replaced is left out if it is damaged. Any other is read
once more without its history, and only damage to its current rows ends the backup. The times that
are lost by this are not covered, and the backup warns of them.

**Test.** `an_incremental_backup_does_without_the_history_that_lacks_a_file_and_says_so`.

**Cost.** A backup of damaged current rows takes twice as long to fail.
