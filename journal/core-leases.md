# How do dashboards find a core beside long queries?

**The problem.** At `box`, the dashboards' p99 is 10 ms without heavy queries, and 35 to 60 with
them, although those already have a niceness of 14. They use 8 cores on average, but each one wakes
64 threads at once. Then no core is idle, so Linux leaves a woken thread where it last ran, and
short threads queue behind each other.

## The options

All ran on one build of `76d2321a` with [this patch](trials/core-leases.patch), on an idle virtual
machine of 32 cores with Linux 6.18. Each figure is a new system and `bench day --profile box
--duration 15s`, with seeds 81 and 82. Waits are in ms. The first run of *no change* is left out,
since its cores waited 159 s for the host's. A script that read `/proc` every second ran beside all.

| | dashboard p99 | basket p99 | report p99 | ad hoc p50 | ad hoc p99 |
| --- | --- | --- | --- | --- | --- |
| no heavy queries | 10, 11 | 20, 18 | | | |
| no change | 60 | 236 | 460 | 205 | 1,552 |
| long threads yield every 0.2 ms | 47, 53 | 631, 122 | 1,086, 706 | 413, 220 | 1,933, 1,487 |
| slices of 0.8 ms, checked as often | 48, 53 | 607, 310 | 1,242, 543 | 221, 239 | 1,997, 1,631 |
| yield; niceness 0 and 19 | 32, 63 | 307, 476 | 1,211, 1,025 | 299, 217 | 1,555, 1,672 |
| yield; kept to every other core | 42, 28 | 513, 89 | 1,441, 1,236 | 465, 323 | 2,278, 2,054 |
| yield; three cores in four; short at 0 | 33, 31 | 588, 124 | 1,116, 1,007 | 364, 241 | 1,673, 1,891 |
| the idle class | 21, 20 | 46, 94 | 847, 633 | 398, 291 | 2,112, 1,767 |
| 16 leases | 21, 25 | 36, 43 | 517, 389 | 433, 275 | 1,947, 2,355 |
| **16 leases; yield** | **16, 20** | **28, 29** | 577, 385 | 499, 272 | 3,011, 2,209 |
| the same; short at 0, demoted after 1 ms | 15, 16 | 33, 34 | 835, 407 | 588, 279 | 2,954, 2,496 |
| 12 leases; yield | 12, 17 | 24, 35 | 2,759, 1,892 | 1,850, 1,180 | 6,700, 5,308 |

**Leases win, and even beat the idle class.** They also prefer reports to ad hoc queries across
processes, which no niceness did, so reports lose nothing. Ad hoc queries pay: a third to two
fifths.

**A wrong guess** was that affinity would do as well, with no shared memory, if the cores were
interleaved so that Linux's short search for an idle one would succeed. It gained half as much, and
doubled the reports' p99.

**The number matters.** With 12, long work could not keep up: holders of leases are themselves
preempted for almost half of the time. So there are never fewer than half of the cores. Short work
took about 12 cores in these runs. Where it takes under a quarter of them, the rest of that quarter
is leased too. That rule was chosen, not measured.

## The design

A lease is an expiry time in a shared page, and waiters sleep on a futex there. A semaphore would
stay taken by a paused worker. A list of waiters in the page would keep a killed one.

A query that runs alone must have the whole machine, but it too begins with short requests. So the
limit starts only when a short request reaches a process that has long work, and ends 50 ms after
the last.

Bulk writes still keep to [their set of cores](pacing-the-batch.md). Their steps take tens of
milliseconds with no point at which to renew a lease, and commits may be waiting for them.

## Review

An independent review timed a scan and a join of 3 million rows, on four workers and four cores of a
busy machine. The clients ran on those cores too. One program ran both with its page of leases and
without. Times are in seconds: medians of 11 alone, and otherwise two runs.

| beside | scan: leases | none | join: leases | none |
| --- | --- | --- | --- | --- |
| nothing | 0.56 | 0.55 | 0.32 | 0.31 |
| 100 queries of 500 rows a second | 0.95, 0.93 | 0.65, 0.64 | 0.42, 0.43 | 0.37, 0.34 |
| 64 clients that repeat those | 2.1, 2.2 | 1.6, 1.7 | 0.94, 0.91 | 0.66, 0.57 |
| 32 that hash 8,000 rows | 4.4, 4.4 | 3.6, 2.8 | 3.1, 3.7 | 1.9, 1.9 |
| 32 that hash 190,000 | 1.3, 1.5 | 1.6, 1.6 | 1.5, 1.1 | 1.0, 0.93 |

**The aim of at most four times as long beside a flood is missed.** Queries that fill the quick pool
make it 8 to 11 times, and about 6 without leases. `c70c74a5`, whose long queries had no lower
priority than its short ones, took 2 to 3 times as long.

A lone query never started the limit. Beside the 64 clients, a cancellation took 2 ms, and a worker
that was paused or killed added at most half a second to the scan.
