# A long queue for one row never drained

**How it showed.** 1,500 connections offered 200 updates a second of one row, which the row takes
with no queue. After one transaction had held it for 10 s, 60 to 120 a second got through, and all
1,500 went on waiting until the clients stopped.

**Cause.** Each waiter named the one just ahead of it as a blocker, so each search for deadlock
walked the queue to its head, with a call for each step on another gateway. That is n²/2 steps a
second. A waiter did not listen for its lock during its search, so a granted lock lay idle. The
tests had no queue longer than twelve.

**Fix.** There are four changes.

- A waiter names only each key's holder. This also keeps a queue's members from being the victims of
  a deadlock that they are merely behind.
- A waiter about which no search has asked looks one step ahead. Otherwise a queue behind a holder
  that is itself at the end of a chain would cost the product of their lengths.
- Others look 8 steps ahead, and twice as far half as often. A chain of n different rows thus costs
  about n log n, and a ring of 40 is still found, at the eighth report.
- The request is sent again before the search starts.

One search for all of a gateway's waiters was not built. With hundreds of gateways each has one or
two of them, and the cost would be quadratic again.

**Test.** The scenarios in `queues.rs` count the calls between eight gateways, and catch the planted
bug `SearchOneStep`. In the case above, on four cores of a busy machine, the row then took 350 to
420 updates a second, and the queue was gone after 9 s.

**Cost.** A deadlock that passes through a waiter in the middle of a queue is found only once that
waiter holds the key. Until then the others would have waited for the holder anyway. A slice still
scans the key's queue in memory at each report.

**An independent review** read the search against shared turns, upgrades, barriers and bulk writers,
and found no deadlock that it misses for good. Of several adders that share a key's turn only the
first is named, so a cycle through another is likewise found once the first has had its turn.
Nine kinds of deadlock across three gateways, with and without a queue, were broken within a second.
On four cores that other programs saturated, the case above drained in one of three runs. In the
others the row took 100 to 170 updates a second, about half of what it took behind 20 waiters. Each
waiter's report, once a second, is still a cost.

**A later attempt failed.** A release build of `5ecab4d9`, on five cores of a machine at a load
average of about 300, took 90 to 200 updates a second and did not drain, in two runs. Each gateway
used a sixth of a core, and the profile was flat. Each waiter wakes eight times a second to look for
new routes, so [a patch](../trials/shared-wake-ups.patch) put those looks, and the reports, on
common ticks of 64 ms. In two alternating pairs of runs the queue drained after 14 and 12 s with it,
and 5 and 11 s without. The gateways used about a tenth less. Reporting less often was not built,
since a deadlock is confirmed only once each of its waits has been reported again.

## On busy cores

**Cause.** The kernel's figures for each thread showed what the flat profile had not. In a release
build of `5ecab4d9`, beside six busy loops, each gateway woke 4,800 times a second and used a third
of a core, for 40 commits a second. Nearly all of that was for waiters: each reported once a second,
and looked for new routes eight times. A commit passes through some 25 threads in turn, and each of
them waited behind that work. The priorities were not the cause, since every thread on that path has
the same one.

**Fix.** Once 32 requests wait on a gateway, those about which no search has asked *rest*. They
report every 4 s and look for routes once a second, on shared ticks. The earlier objection to rare
reports was that a deadlock is confirmed only by new ones. So a search that asks about a waiter ends
its rest at once. So does an outage of the council.

| development builds, six cores, load average 100 | before | after |
| --- | --- | --- |
| commits a second behind 1,500 waiters, in two alternating pairs of runs | 84, 68 | 153, 148 |
| a gateway's wake-ups a second while the row is held | 4,300, 3,400 | 2,100, 2,100 |

**Tests.** `a_waiter_in_a_crowd_reports_once_in_four_seconds`. Three more in `queues.rs` put such a
crowd through a failover, an outage and a deadlock, and the last catches the planted bug
`RestThroughSearches`.

**Cost.** A resting waiter may take a second to follow a primary that has fallen silent, and the
blockers that an operator sees for it may be 4 s old.

**What is left.** On those cores the row took only 180 to 210 updates a second behind 20 waiters,
and no queue can drain if 200 more keep arriving. Python's client also used two thirds of a core to
poll its 1,500 connections. A shorter path for a commit would be work on speed, and was not tried.
