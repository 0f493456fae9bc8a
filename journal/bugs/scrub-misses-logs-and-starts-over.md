# The scrub started over at each restart, and never read logs, checkpoints or third copies

**How it showed.** By reading. A pass takes three days for each terabyte, so a worker that was
restarted weekly never read its last files. Damage to a log, a checkpoint or a third copy stayed
hidden until the day that it was needed, which is the day that the other disk is lost.

**Cause.** The scrub kept no place, and knew only the files that a current copy's state names.

**Fix.** Files are read in the order of their paths, and the last path is saved each minute. Stale
copies and third copies are included. The log and the checkpoints are read every ten minutes. Each
log file knows how many batches it should have. Damage is made good by new checkpoints, and in a
stored record by a new snapshot from the survivor.

**Test.** The three scenarios named `the_scrub_...` in `last_good_copy/scrub.rs`.

**Cost.** Each worker reads its log and its checkpoints every ten minutes.
