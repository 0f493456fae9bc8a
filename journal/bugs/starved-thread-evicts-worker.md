# A starved report held a lock that commits needed, and a healthy worker was evicted

**How it showed.** Beside bursts of other programs, six reports got a worker evicted within 30 s,
and one-row writes waited 4.7 s.

**Cause.** A thread in the idle class was preempted inside `free`, or while it held a lock of ours,
and did not run again for seconds. The commit thread waited for that lock.

**Fix.** That of [the starved batch](starved-batch.md). The locks of the allocator and the kernel
cannot be removed, so no thread may starve.

**Test.** `no_thread_has_a_smaller_share_than_those_of_short_queries`.

**Cost.** As there.
