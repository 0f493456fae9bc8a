# A starved report held a lock that commits needed, and a healthy worker was evicted

**How it showed.** Beside bursts of other programs, six reports got a worker evicted within 30 s,
and one-row writes waited 4.7 s.

**Cause.** A thread in the idle class was preempted inside `free`, or while it held a lock of ours,
and did not run again for seconds. The commit thread waited for that lock.

**Fix.** That of [the starved batch](starved-batch.md). The locks of the allocator and the kernel
cannot be removed, so no thread may starve.

**Test.** `every_thread_has_its_share_without_privileges`.

**Cost.** As there.

**Later runs.** The case that first showed the bug keeps a whole system and twelve busy programs to
one core. At `a55b2c3` it failed once, when the cases of overload ran three at a time, all pinned to
the same core, beside the full test suite. It then passed alone. The failure was not recorded at the
time, so the shared core is its likely cause, but not a proven one. At `e1bd2da` the ten cases of
that group were run once, one at a time, on a release build and a busy machine. All passed.
