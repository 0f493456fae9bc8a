# A move deleted the files that a worker had set aside

**Found by.** An independent review of healing, resizing and replacement, by a model.

**How it showed.** A worker had set aside the inputs of a lost file. After `resize` they were on no
machine, and nothing said so.

**Cause.** Only named files are copied, and the whole directory was deleted.

**Fix.** `set-aside/` stays where it is, with any files that were about to be moved into it.
`resize` and `status` say so.

**Tests.** `a_move_keeps_the_files_that_were_set_aside_and_those_of_the_operator`. No test had moved
such a worker.

**Cost.** The operator must take them off a machine that leaves.
