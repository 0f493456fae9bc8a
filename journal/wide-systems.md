# Thousands of workers: a multi-hop shuffle, and cached broadcasts

The multi-hop shuffle has since been [replaced](one-exchange.md), and is last found in `09d2f33`.

**Problem.** A shuffle between 3,200 tasks needs ten million streams, and as many connections. And a
small table that the gateway broadcasts travels inside every task's plan, so at that size no table
above 80 KB could be broadcast, and joining sales to stores needed an exchange. Both problems were
found by arithmetic, before any run.

**Options for exchanges.** Only the last was built.

| | streams at 3,200 | |
| --- | --- | --- |
| the stages of `datafusion-distributed` | 10,240,000 | each task is also told of every other |
| through 57 middle tasks | 186,000 | all rows pass through 57 workers |
| a grid, in two hops | 365,000 | needs a task count that factors well |
| **a ring, in three hops of 15** | 144,000 | any number of tasks; rows cross the network three times |

The ring is a multi-hop shuffle: a row reaches its task in a few hops, so that each worker talks to
only a few peers. Every worker runs the whole plan and forwards
rows. A plan with exchanges is therefore sent out like
any other, through the [intermediate aggregators](distributing-plans.md). Rows that a statement
writes to other slices than it read also travel by the ring.

**Broadcasts are [cached](../crates/dispatch/src/transport/broadcast_cache.rs).** A broadcast table
is named by its hash and kept by the workers. It is sent down through the aggregators only when a
worker lacks it. The aggregators also carry the check that a cached table is unchanged, which saves
a round trip.

**Measured** ([in full](../docs/scale.md)). At 400 workers a report that joins 200,000 products
takes 130 ms at the median. At 3,200 a shuffle of 10 million rows takes 2.2 s, once its connections
are open.

**What failed.**

- At first a worker sent to all of a hop's peers at once. Heartbeats went unanswered, healthy
  workers were evicted, and the load failed within ten seconds. With 64 KB in flight for each hop,
  and LZ4, it finished.
- We blamed the network. But in a similar failure at 64 workers its round trips stayed under 90 ms,
  and the protocol threads were never blocked for long: they were runnable and behind, leaving
  sockets unread for two seconds. Workers now poll their sockets more often, and keep 6 bulk batches
  in flight instead of 32. Neither change was measured alone.
- The ring was first used only past 128 workers. At 64, a report on products stalled for over a
  minute; we suspect its 64 copies of the table. The threshold is now 32. That case was not run
  again.
- 3,200 workers on one busy machine did not start in 130 s: the council kept losing its leader. With
  its members in scheduling groups of their own, and with subscriptions to the council's state that
  pause between changes, they start in 22 s.
- Looking at an idle slice once a second took a worker from 74 wake-ups a second to about 55, and
  saved no processor time that we could measure. The aim of 4 cores for 3,200 idle workers needs
  fewer heartbeats.

**Since then,** positions on the ring stay fixed when a worker is absent, a message of the shuffle
may safely be sent twice, and a worker that still answers heartbeats is not given up as lost. Idle
workers align their timers and wake seldom, which took 3,200 of them from 11.6 cores to 3.8.

**Still wrong.** The ring makes every task depend on every other, so one eviction restarts it. It
also needs every slice to have a copy up, even those that it does not read.

## Small tables

A gateway caches small tables. It used to validate a cached table by asking every worker, which is
the very round trip that caching should save. Now each commit names its tables to the council at the
moment that it gets its timestamp. The gateway then asks the council one question: has this table
had a commit after the snapshot at which it was cached? The answer is safe because no snapshot can
be later than a commit that the council has not noted, and because a new leader assumes that every
table has changed. A query on 1,000 rows among 3,200 workers went from 125 ms to 2.3 ms. The answer
has since come to [travel with every snapshot](pushback.md#small-tables), at every size.

## A storm that fed itself

A cold system of 3,200 workers, given 100 dashboards and 25,000 changes a second, completed almost
nothing for over a minute. We found four causes.

- The council's members spent their time encoding the map, and held up to 3.7 GB. A worker that
  waited for another asked for all 9,600 slices, to learn about six.
- Each member's queue of incoming connections had overflowed over 100,000 times in this run and
  those before it, and a caller that is turned away tries again through proxies.
- Certificates were P-384, the library's default, whose arithmetic was among the largest entries in
  a worker's profile.
- 1,748 queries were running at once, most with a task, a timer and probes for every worker.

All four were changed together, so we cannot say which mattered. The same load, on fewer rows, then
ran at about nine tenths of its rate, with waits of 10 s that did not shrink. So it no longer
collapses, but eight workers to a core are still too many.

## Trying again what had never worked

These ran on one machine, with workers of 64 MiB and their files in memory. The runs on 32 cores
were at `964e7cd6`. The others were at `1c665601`, while other work kept the remaining cores busy.

**Overload.** 128 workers shared two cores with 31 clients for ten minutes, without the right to
raise a priority. Eight clients updated single rows, 16 scanned, four joined and three ran
`INSERT .. SELECT`. No worker was evicted and no request failed. All 31,820 updates and 9.6 million
inserted rows were there afterwards. The slowest update took 4.5 s, and the slowest insert 136 s.

**A long insert.** Its rows all cross the network. A few seconds into it, one worker of every
cluster was killed. The copy was then counted, summed and joined with its source.

| workers | cores | rows | killed | result |
| --- | --- | --- | --- | --- |
| 1,024 | 8 | 4 million | 256 | Right, after 87 s. There were 16 failovers more than the deaths explain. |
| 3,200 | 8 | | | Given up. They took six minutes to start, and evicted each other 4,096 times. Idle, they need five cores. |
| 3,200 | 32 | 3.2 million | none in time | Right, after 6 s. The deaths came during the join, which was right too. |
| 3,200 | 32 | 32 million | 800 | Right, after 44 s. The deaths explain all 4,800 failovers. |
