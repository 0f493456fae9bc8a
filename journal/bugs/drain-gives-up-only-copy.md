# `drain` said that a starting worker had handed over slices of which it had the only copy

**How it showed.** A worker with the only current copy was restarted, and drained before it had
claimed its slices. The command succeeded, so an operator might have wiped that disk.

**Cause.** A worker that was starting agreed to anything. One that had started looked only at the
roles of its own process, and a new process has none.

**Fix.** A starting worker refuses. A running one goes by the worker that the roles name, and stops
only once each of its peers has said that it is the acting primary. So an evicted copy whose
survivor is lost is refused too.

**Test.** `a_worker_that_is_still_starting_cannot_be_drained`,
`a_restarted_worker_with_the_only_current_copy_is_not_drained` and
`an_evicted_worker_whose_survivor_is_lost_is_not_drained`.

**Cost.** One request for each slice. A worker that is starting must be drained later, or killed.
