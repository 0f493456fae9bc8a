# Resolving prepared and orphaned transactions

This entry was written when each commit was decided by one of the transaction's own slices, its
*home slice*. [The council decides now](deciding-commits.md), and a reader [asks
nobody](outcomes-in-snapshots.md).

**Problem.** Under the feed, nearly every scan meets the rows of a prepared transaction. The scan
must hide them if the transaction commits after its snapshot, and show them if it commits before,
and it should hardly wait to find out. A gateway, which coordinates its clients' transactions, may
also vanish and leave them in any state.

**What a reader does** when it meets a prepared transaction:

| way | why not, or why |
| --- | --- |
| wait for the outcome | one paused worker leaves transactions half prepared all over the system, and every dashboard stalls until the failover |
| ask the home slice | it cannot know whether a commit timestamp has been issued, so it could only abort the writer, or log a lower bound on that timestamp for each reader |
| wait a moment, then ask the gateway | **chosen**: if the gateway has not yet asked for a commit timestamp, the commit must come after the reader's snapshot |

A prepare also carries the newest timestamp that its gateway had seen, and a reader whose snapshot
is no later than that need not ask at all. With 1,000 baskets a second, a filtered read of all 48
slices took 2.7 ms at the median and 7.1 ms at p99 (in [the runs on locks](locks.md)).

**Orphans** are transactions whose gateway has gone. Leases would find them, but would make idle
transactions cost messages, and would abort those of a gateway that is merely slow. Instead, a slice
asks the gateway about any transaction that has been open for a while. It resolves the transaction
only if the gateway does not know it, or refuses the connection, or stays silent while other
transactions are waiting.

The record of a commit is kept until its coordinator releases it, and not only until the
participants have applied it. A paused gateway may wake and propose the commit again, and it must
then be told the true outcome.

**The undo budget** limits the space that before-images take. When it runs out, failing whoever
writes next would fail transactions that did not cause the shortage. Dropping old versions first
would fail readers for the sake of a batch. So a transaction is rolled back only when open
transactions alone exceed the budget, or when it holds more than half of the space in use. Otherwise
the horizon, which is the oldest snapshot that can still be read, advances past the oldest snapshots
a step at a time. It never passes one that is less than 5 s old.

**What failed.** To test the simulator's checks, we plant a bug that skips an undo. It first chose
its victim at random, and on one seed of 150 a later rollback to the same savepoint repaired the
damage. It now always strikes the same slices.
