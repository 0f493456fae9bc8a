# A backup succeeded although an earlier attempt had removed its files

**How it showed.** A backup's gateway was paused, and its command was killed. The directory was
emptied, and the backup run again through another gateway. Then the first gateway woke. In 4 of 12
runs the second backup reported success, with up to 372 of its 900 files missing. The other 8
failed.

**Cause.** Emptying the directory removed the first backup's lock. That backup then failed, and
removed what it took for its own tables. And nothing looked at a file again once it was in place, so
a backup also succeeded if anybody else removed its first files.

**Fix.** Each backup writes a random number into its lock. It reads that back before it moves files
into place, writes the manifest or removes anything. Just before the manifest it also lists the
directory, and fails unless every file is there at its size.

**Test.** `a_backup_leaves_alone_the_one_that_has_taken_its_place` and
`a_backup_fails_if_its_first_files_are_removed_while_it_runs`.

**Cost.** One small read for each table, and one listing. Not measured.

**What was left.** Reading the lock and acting on it were two steps, which had [its own
fix](late-cleanup-removes-a-backup.md).
