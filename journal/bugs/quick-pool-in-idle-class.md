# Without privileges, the pool of short queries could stay in the idle class for life

**How it showed.** If a report was the first query to reach a new worker, that worker then answered
11 dashboards in 12 s on a busy machine, where it had answered 578.

**Cause.** A pool starts its threads on whichever thread first uses it. A new thread inherits that
one's class and niceness, and only a privileged process may raise them again.

**Fix.** That of [the starved batch](starved-batch.md). All lowered threads have one niceness, so it
no longer matters which starts which.

**Test.** `every_thread_has_its_share_without_privileges`.

**Cost.** As there.
