# Requests were refused during a takeover that was only slow

**How it showed.** A survivor was lost, and the evicted copy's worker had a small share of a
processor. Requests got `58000` although nothing was damaged and the takeover later succeeded. To
see it, stop and continue that worker in a cycle: for 0.15 s in every 3 s, or for 3 ms in every 200.
After damage to the last file of a long record, a worker at full speed showed it too.

**Cause.** There were several.

- Progress was noted between steps, and 7 s without any ended the wait. One step is a whole log file
  of entries, a snapshot, or the check of a file, and takes a slow worker longer than that.
- After damage, the end of the record was tried again behind the fence, which was no progress.
- An evicted copy counted as down after 2 s of silence, where any other node has 4 s.
- A worker whose thread is held for 8 s takes itself for stuck, and stopped answering pings. A long
  batch of entries can hold a starved worker's thread for that long.
- The third worker had 1 s to answer, however alive it was.

**Fix.** An attempt that begins within 7 s of the last progress counts as progress for as long as it
runs. So what ends the wait is attempts that finish without getting further. Finding a record that
has something new is the first progress. A trial's list of files is kept, and the trial is not made
again for the same end. The evicted copy and the third worker each have 4 s. A worker that is taking
over answers pings even if it seems stuck, and replay yields after 256 KiB.

**Test.** `requests_wait_for_a_takeover_whose_every_step_is_slow`,
`requests_wait_for_a_takeover_by_a_worker_that_is_mostly_paused`,
`requests_wait_while_a_long_record_that_ends_in_damage_is_tried`, and for the other side
`requests_do_not_wait_for_slow_attempts_that_get_no_further`. A held thread has
`requests_wait_for_a_takeover_that_holds_the_workers_thread`, and for the other side
`requests_do_not_wait_for_a_last_copy_whose_thread_is_stuck`. The last cause was found by reading,
and has no test.

**Cost.** If a takeover cannot succeed, the refusal comes later by up to two attempts. If one step
hangs while the worker, its disk and the third worker all answer, it comes after 120 s, and so it
does for any other slice of which that worker has the last copy.

**Failed attempt.** Yielding more often was not enough for a worker that ran for 3 ms in every 200.
