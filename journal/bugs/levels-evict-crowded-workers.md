# The levels for short and long queries got crowded workers evicted

**How it showed.** [The overload](heartbeats-wait-for-the-heap.md) of 280 workers of 64 MiB on one
core gave `58000` again, after hundreds of failovers. These runs were on a busy machine. Most set
the levels from outside, on one build.

| niceness of short and long queries | runs that refused a request |
| --- | --- |
| 3 and 14 | 6 of 9 |
| 7 and 7, as at `c70c74a5` | 1 of 10 |
| 3 and 7; 7 and 14; 7 and 19 | 0 of 4 in all |

**Cause.** The [new levels](../resources.md#threads), which were measured with few workers for each
core. No trace was taken. Hundreds of quick threads leave the heartbeats less, and a long query that
is preempted with a lock waits far longer behind them. Either may be the way.

**Fix.** A machine with more than four workers for each core gives all queries 7.

**Test.** `with_many_workers_on_a_core_all_queries_have_one_share`. The overload is not in the
suite.

**Limits.** The threshold is that for a worker's `streams` thread, and nothing between 4 and 280 was
tried. The overload is still near the edge. A `dev` build with the fix failed two of three runs
beside a compiler, and none of four afterwards. An optimized build with it has not been tried.

**The levels were then given up.** A model's review of the tests found that they had replaced the
assertion that no thread has a smaller share than short queries. They also made a long query take [8
to 11 times as long](../core-leases.md#review) beside a flood. All queries now have 7 on every
machine, and `every_thread_has_its_share_without_privileges` asserts that again. By [the earlier
figures](../resources.md#threads), the dashboards' p99 under full load goes from about 45 ms back to
about 110. That was not measured again.

Crowded machines had 7 already, so this does nothing for them. There a worker now [allows
longer](../slow-networks.md) for heartbeats when all its peers answer late. A release build of
`5ecab4d9` passed the overload of 280 workers once, beside compilers and at a load average of over
100. So did the cases of a batch and of reports beside a flood. One run does not show that it is
cured.

**A test of behaviour failed to fail.** [It](../trials/long-query-beside-a-flood.patch) demanded
that a long query get a fifth of the processor time of eight clients' short ones, on one core. It
still passed with the long threads at a niceness of 18, probably because the clients did not keep
the quick threads busy. So it is not in the suite. Nor is the overload of hundreds of workers, which
would fail with the machine's other load.
