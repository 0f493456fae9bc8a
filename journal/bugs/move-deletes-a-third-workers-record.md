# A move deleted the only record of acknowledged commits

**Found by.** An independent review of healing, resizing and replacement, by a model.

**How it showed.** In clusters of two, one worker was down and its peer then lost its disk. If
`resize` had just moved the third worker, or healing moved one that had restarted, its old directory
was deleted. The rows got `58000`, and `salvage` offered to give them up.

**Cause.** The roles name a new third worker before it has fetched the record, and `resize` went by
the roles. Healing ignored a third worker whose process was not the one that they named. The
deletion looked at no records at all.

**Fix.** A worker that is drained for a move waits until its successor has the record. Healing goes
by the worker, not its process. Under [the rule for former
directories](../deleting-and-founding.md#when-a-directory-may-go) a record stays until its slice has
two copies, and the worker is moved back to it if the slice cannot come back.

**Tests.** `a_third_worker_that_is_to_move_waits_until_another_has_its_record`,
`a_third_worker_that_has_restarted_is_still_relied_on`,
`a_third_workers_record_stays_until_its_slice_has_two_copies` and
`a_worker_goes_back_to_a_record_without_which_a_slice_cannot_come_back`. The tests of moves had put
their faults only in the cluster that moved.

**Cost.** A third worker's move waits for the copying, and its old directory for the worker that is
down.
