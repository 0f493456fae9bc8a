# Locking hot rows on many slices

**Problem.** A basket locks about ten stock rows, on as many slices, and the hottest row is wanted
about 200 times a second. Baskets must neither deadlock nor fail. Meanwhile the nightly batch must
be able to lock a whole table, without starving and without making anybody else fail.

**Key locks.** We compared these ways by counting round trips, and built only the last.

| way | round trips while holding a hot row | why not, or why |
| --- | --- | --- |
| slice after slice, in a global order | up to nine | every later slice lengthens the hold |
| try all at once; if one is taken, release the later ones and wait | one or more after each wait | contention adds rounds just when they cost most |
| all at once, and break deadlocks by timeout | none | two gateways would deadlock on the hottest pair all day |
| all at once, with every queue in the same lock order | none | **chosen** |

Each call for locks carries its *lock order*, which is a value of a logical clock that is seeded
from timestamps. Every queue is kept in that order, so two calls cannot wait for each other. A slice
refuses a call that would have to queue behind a later one. That call then releases the locks that
it took, and tries again with a new value. One gateway's calls reach every worker in nearly the same
order, so this is rare.

Waiters are written to the slice's log, as holders are. This has three advantages. The request is
replicated to the standby while it waits. Passing the lock on needs no log entry and no round trip
of its own. And a queue keeps its order through a failover. The price is that a lock may pass on
only when its holder's outcome is final, so a slice that aborts a transaction must first make that
abort durable.

**Range locks.** If a range lock queued as a key lock does, it would hold some slices while it
waited for a basket on another, and that basket might in turn be waiting for the range. So a range
lock holds nothing while it waits. It leaves a *barrier* on each slice, which blocks only younger
transactions, so that it does not starve. A call for key locks that meets a range lock also holds
nothing while it waits, and so does not pass the batch's delay on to the rest of the feed.

**Measured** with `cargo run --release -p understudy-worker --example feed`: 16 workers and a
council of 3 in one process on an otherwise idle 32-core machine, real sockets and fsync, no SQL.
1,000 stores and 20,000 products, both Zipf with exponent 1. Baskets are started on a schedule for 8
s, however many are waiting. Medians of three runs, alternated; none had an error.

| baskets/s | gateways | a waiter reports | basket p50 | basket p99 | read of all slices, p99 |
| --- | --- | --- | --- | --- | --- |
| 1,000 | 1 | every 100 ms | 7.6 ms | 17.9 ms | 7.3 ms |
| 1,000 | 1 | ever less often | 7.5 ms | 16.5 ms | 7.1 ms |
| 2,500 | 1 | every 100 ms | 35.8 ms | 26.3 s | 324 ms |
| 2,500 | 1 | ever less often | 12.6 ms | 5.2 s | 22.1 ms |
| 2,500 | 2 | every 100 ms | 16.9 ms | 7.0 s | 19.0 ms |
| 2,500 | 2 | ever less often | 12.5 ms | 5.3 s | 12.8 ms |

**What failed.** To detect deadlocks, a waiting transaction reports which others block it. At first
it did so every 100 ms. Once a queue had formed, the reports took the processor time that would have
drained it, and everybody suffered. The interval now doubles up to a second, and requests in
progress check less often whether their slice has moved. Old reports could show a cycle that no
longer exists, so a deadlock is believed only when every wait in it has been reported again.

**What remains.** At 2,500 baskets a second, the busiest store sends about 330 a second, and nearly
all of them share a row. Eight seconds' worth take about thirteen, so the store commits about 200 a
second and its queue grows. The other stores and the readers are hardly affected. A row stays locked
through the prepare, the timestamp and the decision, and saving a few messages will not halve that
time. The next step is to release the row at the prepare, and make the successor's commit depend on
its predecessor's. That needs several uncommitted versions of one row in storage, and a rule for
what the successor's client may be shown.

That was built: see [early lock release](early-lock-release.md).
