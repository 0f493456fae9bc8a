# Overload should cost only waiting

**Problem.** With 1,500 analysts who never pause, 16 workers on four cores committed 628 of the
feed's 4,000 changes a second, and a keyed read took 180 ms. Short queries needed no admission slot
unless workers were many or small, so all 1,500 ran at once, and each message of a commit queued
behind theirs. Slots also expired after 20 s whatever the load. When every query is slow, that
admits more of them without end.

**All the figures here were taken beside other work,** with the machine's load between 40 and 500 on
32 cores. `taskset` kept the system to a few cores, but did not keep other programs off them. Each
is from one run, most of them of a debug build, on 12 million sale lines.

## What we tried

| | feed, of what was offered | |
| --- | --- | --- |
| no limit on short queries; 16 workers on 4 cores | 16% and 18% | |
| 16 short queries at once | 99% | reports waited no longer than dashboards did |
| and large queries start one at a time, behind the short ones | 77% and 90% | reports waited up to three times as long as dashboards |
| 16 at once; 128 workers on 8 cores | 50% and 33% of the baskets | over 100 of the 128 commit threads were waiting for a core |
| **32 short tasks for each of the workers' cores;** 128 workers | all of the baskets | |

A limit that adapts to the round trip of a probe would also follow the load of other programs. We
did not build it, because a noisy machine would then shrink the limit in an ordinary day. Serving
the newest query first would bring waits back sooner, but would starve the oldest in a stampede.

[The rest of the design](../crates/query/src/gateway/admission.rs) is this.

- A short query takes a slot for each worker that it visits, so one that visits four workers among
  thousands is hardly limited.
- An expired slot makes the next ones last longer. Ten minutes of endless queries then admit five
  times the slots, and not thirty times.
- The gateway cannot tell a stampede from an overload. So it refuses a large query only when 2,000
  of one user's are waiting, which 1,500 analysts cannot reach. No run here reached it either.
- Heartbeats run at a niceness of -10 where the process may. In one run with 128 workers on starved
  cores, 74 of their 128 heartbeat threads were waiting for a core at any moment, and 18 slices
  failed over. Later runs had 4 to 8 waiting.
- Among more than 100 workers, a gateway has a scheduling group of its own. Its protocol threads
  then waited a twelfth as long for a core.

## With a crowd

`bench day --overload` adds 1,500 analysts for a time, and then allows 30 s to recover. Waits are
the dashboards' p50 / p99 in milliseconds. No run had a failover, an error or a wrong answer, and no
worker grew beyond 360 MB.

| workers, cores | offered, for how long | queries answered | baskets | before | after the 30 s |
| --- | --- | --- | --- | --- | --- |
| 16, 4, two of them taken by busy threads | 400 a second, 30 s | 279 a second | all | 6 / 35 | 5 / 26 |
| 16, 4, before large queries were limited by cores | 1,200, 60 s | 222 | all, but 66% while the backlog drained | 21 / 133 | 33 / 1,050 |
| 16, 4 | 1,200, 60 s | 128 | **76%** | 24 / 196 | **435 / 23,089** |
| 16, 4, beside another system of 1,024 workers | 1,200, 60 s | 134 | **48%** | 17 / 595 | **10,821 / 31,135** |
| 128, 8 | 300, 60 s | 93 | all | 13 / 70 | **117 / 39,736** |

The first row had the quietest machine. The others were offered from three to nine times what they
could do. Their recovery is slow partly by arithmetic, since 3,000 connections may each have a query
waiting. Whether throughput stays at 80% of its peak could not be judged in this noise, and no
overload lasted the full ten minutes.

Keyed reads are never queued. With an earlier limit, one run of 128 workers evicted a worker whose
commit thread did nothing for seconds.

## Small queries that were taken for large ones

A few percent of dashboards waited as long as reports did. The planner takes every value to be the
commonest, so one of 1,470 rows was estimated at 225,626, and waited 800 ms for a slot.

| option, of which only the last was built | |
| --- | --- |
| Estimate from the actual value | A sample knows only the commonest few, and a reused plan keeps its first estimate. |
| Run it as a short query, and start again if it reads too much | Each real report would waste a plan's start and 30,000 rows on every worker, just when they are busy. |
| **Count its rows while it waits** | It costs nothing when a slot is free, and otherwise one bounded read of no columns. |

On four workers and four cores, in debug builds, a dashboard of 1,280 rows was estimated at 335,938.
Beside 80 clients running large joins, its median wait fell from 1,617 ms to 139, and alone it takes
23. Our first version counted only plans without a shuffle and gained nothing there, because the
same estimate had given this one a shuffle. A scan that must test over half a million values on a
worker is still not counted, however few rows pass.

Short queries of each width now have a line of their own. After a backlog of 50 wide queries, a
narrow one gets the next free slot, where it got the 51st. The price is that in a stampede the wide
ones hold the whole backlog: with 1,500 analysts, dashboards had a p50 of 86 ms and a p99 of 4.9 s.

## Thousands of workers on one machine

The first `sum` over a newly loaded million rows took 7 s with 3,200 workers, and the nodes used 74
s of processor time meanwhile. About 3 s of that was the query. Most of the rest was heartbeats and
the timers of maintenance, which run at their busy rates for 10 s after any write: ten cores,
against 4.8 when idle. So a worker that shares its core with more than 16 others now always keeps
the idle rates. That was 3.3 cores in a release build, but 12 s after the load.

**We could not show that this helps the `sum`.** The next run got about six of the machine's cores.
It took 21 s, and workers were evicted during its load. The starting commit, tried in the same
minutes, did not finish loading in 200 s. With 1,024 workers the first `sum` took 4.3 and 6.5 s, and
later ones 0.4 to 0.9 s. The aim of 1 s has not been met in any run.

Killing 256 of those 1,024 workers, under 5 queries and 500 changes a second, held up no request for
more than 2.4 s, and none failed. Killing 800 of 3,200 was not tried.

## Review of spans, shared planning and counts

An independent review read these changes, and found no fault. The simulator passed 700 new seeds.
With several sessions on one statement that takes 1.5 s to plan, a cancel or a timeout ended only
its own session's statement, whether that was planning or waiting, and a revoke meanwhile refused
them all. Sessions with another user, search path, temporary table or uncommitted `ALTER` each got
their own answer.
