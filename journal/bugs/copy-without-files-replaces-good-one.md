# A log that had lost a compaction destroyed the slice's rows on both disks

**How it showed.** One bit flipped in the last batch of a log, and that worker started before its
peer. It claimed the slice, and every read gave `XX001`. The peer then deleted its own good segment.

**Cause.** The council records no compaction, so the shortened log passed its test. The state named
the compaction's inputs, which were long gone. The peer took that state, and swept as soon as it
followed the live log.

**Fix.** A restarted copy that lacks a file asks its peer and its third workers for it, and claims
only once it has the file or all of them have answered. It leaves the slice to an evicted copy that
lacks nothing. A returning copy deletes nothing until it has every file of its new state. A copy
that does go on without a file moves its unnamed files to `set-aside/` and does not delete them.

**Test.** `a_log_that_has_lost_a_compaction_waits_for_its_peer`,
`a_survivor_that_has_lost_a_compaction_waits_for_its_third_worker` and
`two_restarted_copies_that_each_lack_a_file_make_each_other_whole`.

**Cost.** A last copy that restarts without a file refuses the whole slice, and not one table, until
the other holders answer or an operator salvages it. A returning copy holds its old and its new
files at once. If it is short of room and the primary has all the new files, it deletes the old ones
first, as before.
