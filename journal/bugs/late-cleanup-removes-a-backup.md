# An abandoned backup's cleanup removed its successor

**Found.** The project's own records admitted it, and an independent review of backups, by a model,
wrote a case for it.

**How it showed.** A full backup was abandoned, and the store was slow to answer its cleanup. The
operator emptied the path, and another backup succeeded there. The cleanup then went on, and removed
it.

**Cause.** A backup read its lock, and then removed everything under the path. The test emptied the
directory only before that read.

**Fix.** Its steps no longer rest on that read. In a store it removes only files whose names have
its own id, and its manifest replaces no other. On a file system it moves its tables into a folder
of its own before it removes them, and moves its manifest out of that folder. Both fail once the
directory has been emptied.

**Test.** `a_failed_backup_that_clears_up_late_removes_nothing_of_the_next` and
`a_backup_leaves_alone_the_one_that_has_taken_its_place`.

**Cost.** A failed backup's objects are removed one by one. A late cleanup can still remove the lock
of a backup that is running, which then fails and says so.
