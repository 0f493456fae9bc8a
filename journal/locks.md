# Locking hot rows on many slices

**Problem.** A basket locks about ten stock rows on as many slices, the hottest row is wanted about 200 times a second, and
baskets must neither deadlock nor fail. Meanwhile the nightly batch must get a lock on a whole table without starving, and
without failing anybody.

**Keys.** These were compared by counting rounds; only the last was built.

| way | rounds while holding a hot row | why not, or why |
| --- | --- | --- |
| slice after slice, in a global order | up to nine | every later slice lengthens the hold |
| try all at once; on a miss give back the later ones and wait | one or more after each wait | contention adds rounds just when they cost most |
| all at once, and break deadlocks by timeout | none | two gateways would deadlock on the hottest pair all day |
| all at once, each queue ordered by a turn | none | **chosen** |

A turn is a logical clock, seeded from timestamps. A slice refuses a call that would queue behind a later turn, and the
call gives back its claims and takes a new turn. One gateway's calls reach every worker in nearly the same order, so this is rare.

Waiters are logged as well as holders. The standby's receipt of a claim then overlaps the wait, the hand-over needs no
entry and no round of its own, and a queue keeps its order through a failover. The price is that a lock may pass on only for
a final outcome, so a slice that evicts a transaction first makes its doom durable.

**Ranges.** A range that queued like a key would hold some slices while waiting for a basket on another, which in turn waits
for the range. So a range holds nothing while it waits, and leaves barriers that stop only transactions born after it.
A key call that meets a range also waits with empty hands, so it does not pass the batch's delay on to the rest of the feed.

**Measured** with `cargo run --release -p understudy-worker --example feed`: 16 workers and a council of 3 in one process on an
otherwise idle 32-core machine, real sockets and fsync, no SQL. 1,000 stores and 20,000 products, both Zipf with exponent 1.
Baskets are started on a schedule for 8 s, however many are waiting. Medians of three runs, alternated; none had an error.

| baskets/s | gateways | a waiter reports | basket p50 | basket p99 | read of all slices, p99 |
| --- | --- | --- | --- | --- | --- |
| 1,000 | 1 | every 100 ms | 7.6 ms | 17.9 ms | 7.3 ms |
| 1,000 | 1 | ever less often | 7.5 ms | 16.5 ms | 7.1 ms |
| 2,500 | 1 | every 100 ms | 35.8 ms | 26.3 s | 324 ms |
| 2,500 | 1 | ever less often | 12.6 ms | 5.2 s | 22.1 ms |
| 2,500 | 2 | every 100 ms | 16.9 ms | 7.0 s | 19.0 ms |
| 2,500 | 2 | ever less often | 12.5 ms | 5.3 s | 12.8 ms |

**What failed.** At first a waiter reported its blockers every 100 ms. Once a queue formed, the reports took the CPU that would
have drained it, and everybody suffered. The gap now doubles up to a second, and requests under way look for new routes less often.
Older reports could show a cycle that is gone, so a deadlock is believed only when every wait in it has been reported again.

**What remains.** At 2,500 a second the busiest store is offered about 330 baskets a second, and nearly all of them share a row.
Eight seconds of them take about thirteen, so it commits about 200 a second and its queue grows. The other stores and the readers
are hardly affected. A row is held through the prepare, the timestamp and the decision, and shaving messages will not halve that.
The way on is to hand a row over at the prepare, with the successor's commit depending on its predecessor's. That needs several
undecided versions of one row in storage, and a rule for what the successor's client may be shown.

That was built: see [lending hot rows](early-lock-release.md).
