# How is a deleted row erased from every disk?

**The problem.** A deleted row stayed in segments that no compaction chose, in the archive, in both
copies' logs and checkpoints, in reused log files, in third workers' records, and in indexes and
rollups. A dropped column stayed for ever.

**Options.** They were reasoned about, and only the last was built.

1. **Rewrite the table,** as `ALTER TABLE` does. It costs the whole table and stops its writers, and
   still leaves the logs and the former table.
2. **Log an erasure,** which each copy carries out when it applies it. That is a new kind of entry,
   and new code that deletes files early on every path of recovery.
3. **Hurry what already removes old bytes, and wait until it has.** Raise the horizons, rewrite the
   parts that have replaced versions, checkpoint, begin a new log file, and watch the directory.

**Decision.** The third. Nothing is recorded, so every step can be repeated after any fault. Nothing
is deleted but by the usual trimming and sweeps, so a mistake makes the statement fail or leave
bytes, and does not lose a commit. The simulator erases rows under every fault and then searches
each disk, and catches a purge that leaves the log.

**What is given up.** It needs every worker and ends the table's history. A long transaction on any
table holds it up, since there is only one horizon.

**What failed.** A purge logs a summary to seal the present file. Beside a trim, that could have
named a file that was about to go, and a restart would have taken the gap for damage. The number in
a summary now never falls.
