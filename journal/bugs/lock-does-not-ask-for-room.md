# A write that took a lock first got `58000`, and not `53100`

**How it showed.** In a scenario with one worker down and every possible third worker full, a write
waited 6 s and was told that no second worker was up. A write that needs no lock was told at once
that a disk was full, which is what an operator needs to know.

**Cause.** A lock needs no room, so its request did not ask for any. But it does wait for a second
worker to receive it, and the slice could find none.

**Fix.** A request to lock keys or a range gets `53100` if the slice is stranded and some candidate
for its third worker lacks room. The council has by then confirmed that no other is up. A full disk
refuses no lock in any other case, and a lock still waits for a copy that is catching up.

**Test.** `a_write_that_locks_first_is_told_that_no_third_worker_has_room`.

**Cost.** Such a write used to succeed if room was made or the worker came back within those 6 s. It
now fails, like any other write.
