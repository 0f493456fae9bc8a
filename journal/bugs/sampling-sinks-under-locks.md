# A lock holder's sampling could sink to the lowest threads

**How it showed.** `every_thread_has_its_share_without_privileges` failed in two of nine runs on a
busy machine. In both, a worker had started its steady pool before the one for lock holders.

**Cause.** The planner samples a new table in the quick pool. Work that outlasts that pool moves
down, unless its budget says that it holds locks, and sampling has no budget.

**Fix.** A lock holder's sampling runs in the lock holders' pool. The test is unchanged. It had
passed wherever a sample took under 5 ms.
