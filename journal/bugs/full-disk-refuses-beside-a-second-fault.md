# One full disk refuses a write beside a second fault

**Found by** a sweep of the simulator's seeds, at `a2acb8a7`.

**How it shows.** In seed 67041000639, one of four workers has a full disk while two others are
drained. A survivor finds no third worker, and writes get `53100` for 0.3 s. In seed 41010543, one
worker of a cluster has a full disk, another is dead, and a third has just caught up. One commit
gets `53100`. Nothing is lost in either.

**Cause.** In the first, by the log, a worker that is being drained is not taken as a third worker,
although it is up and has room. The second has not been traced.

**It is open, and no fix has been tried.** A drained worker may be stopped or moved at any moment,
so it is no safe place for the only other copy of a commit. A slice could instead keep a drained
peer while no third worker is fit, as it keeps one in quarantine. That would mend the seed, in which
the disk filled first, but not the test, in which it fills after the drains have ended.

**Test.** `one_full_disk_refuses_no_write_while_other_workers_are_drained`, in the worker's
`limits.rs`, is expected to fail. The seeds reach the bug only at `f17cbbe9`.
