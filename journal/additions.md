# Inserts and additions in one visit, and additions that share a row

**Problem.** At `box` the feed was not held: baskets waited seconds at p99, and longer every minute.
The queue appeared even in the simulated host, where processors are free, so the protocol was the
cause. A transaction visited each slice three times: to lock, to prepare and to resolve. A stock row
stayed locked from the first visit to the last, and the busiest store's baskets share rows. [Early
lock release](early-lock-release.md) shortened that only within one gateway.

## Options

| way | verdict |
| --- | --- |
| Keep early lock release, and keep each store on one gateway | Measured below as "before". One hot row took 402 commits a second through one gateway, and 128 through sixteen. |
| Take no locks, and check at commit | Not built. Hot rows would abort instead of waiting. |
| Reserve in the primary's memory, and log the whole transaction on one pair of workers | Not built. It saves more syncs, but a failover can fail a client, and a slice's recovery would depend on other clusters. |
| **Send the operation instead of its result** | Built (`f14ff42`). Early lock release was deleted first (`c764229`), and is in `09d2f33`. |

An insert, or an update that only adds, is checked and logged by its slice in one visit, and that
entry is also the prepare. Additions wait in the undo journal as amounts, under the escrow test.
[The design note](../docs/design/transactions.md#operations) has the rules. Six choices shaped them.

**Amounts are folded in whatever order they are settled.** The plan was to settle each slice's
commits in timestamp order, since a row's versions must be in that order. That was built (`e64eb3c`)
and deleted again (`3b91596`): it makes one commit wait behind another that is still validating.
Instead a late addition is folded at the row's latest timestamp, and a snapshot in between adds it
for itself. Readers already had to add the amounts of unsettled commits, so this took about thirty
lines.

**A fold needs no disk.** The first addition to a row logs the row itself, and the tablet keeps it
while any addition is pending. So a settlement names only transactions, as it did before, and both
copies compute the sums.

**Scans know nothing of amounts.** A view hides the stored version of a row that has some, and shows
the sum in a small run of its own.

**An addition that meets a lock does not become one.** If it did, each would make the next one lock
too, and a hot row would never get back to sharing after a single `DELETE` or `FOR UPDATE`. So it
waits in the same queue, in a shared mode. This was reasoned, and the convoy was not measured.

**Adding and then reading back does not deadlock.** `UPDATE .. SET n = n + 1` followed by `SELECT n`
is a common way to draw a number. Two such transactions would each wait for the other's addition. So
a lock passes the adders that are queued behind it, and they cannot commit before their turn.

**A condition is a bound.** `WHERE k = $1 AND n >= $2` is how stock is usually taken. The escrow
test covers it, provided that the row keeps the bounds of every pending statement and not only the
newest's.

## Measured in the simulated host

`cargo run -p understudy-sim --example commits`. Processors are free, and a sync takes 1 ms. A
basket's time includes its client's four round trips. There are 20,000 stores of four tills each,
and the busiest sends a tenth of the baskets. Each figure is one run of 2 or 3 s, and every run
checks its totals. "Before" is `09d2f33`. "After" is `7e78b27` just before its last rebase, which
also has [outcomes in snapshots](outcomes-in-snapshots.md) and [no witness](recorded-positions.md).

| workers, gateways | baskets a second | round trip | p50, before and after | p99 | messages | syncs |
| --- | --- | --- | --- | --- | --- | --- |
| 16, 1 | 2,500 | 1 ms | 24, 19 ms | 1,134, 355 ms | 87, 36 | 7.7, 6.9 |
| 16, 1 | 2,500 | 2 ms | 35, 28 ms | 2,572, 1,694 ms | 78, 36 | 8.0, 7.5 |
| 400, 50 | 1,250 | 2 ms | 34, 28 ms | 1,973, 150 ms | 171, 86 | 51, 29 |
| 3,200, 400 | 2,500 | 1 ms | 21, 17 ms | 2,010, 135 ms | 209, 104 | 64, 36 |
| 3,200, 400 | 2,500 | 2 ms | after: 28 ms | after: 847 ms | after: 108 | after: 36 |

**The target of 100 ms at p99 is missed in every row.** No basket waits for a row any more, but the
busiest store sends 238 a second through four tills, which allows each 17 ms. One store alone, on 16
workers and one gateway:

| baskets a second, before and after | 1 ms round trips | 2 ms |
| --- | --- | --- |
| with p99 under 100 ms | 140, 180 | under 100, 120 |
| at most | 194, at least 235 | 133, 164 |

What is left is four round trips of the client, and three times a round trip, a replication and a
sync: for the insert, for the update and for the council. Only answering a statement before it is
replicated would shorten that much, and a failover could then fail a client.

| commits a second to one row, from 64 clients, before and after | 1 gateway | 16 gateways |
| --- | --- | --- |
| additions | 402, 6,562 | 128, 5,340 |
| any other update | 402, **107** | 128, 109 |

The additions are limited by the number of clients. Other updates of a hot row lost nearly three
quarters of their rate through one gateway, which is the price of deleting early lock release.

## Measured on real processes

These are release builds of the same two commits, with 16 workers. The later one also includes other
work on [small writes](small-writes.md). The machine was far overloaded by other work, so rates and
waits meant nothing, and even processor time moved by half between runs. Every run is given.

| milliseconds of processor time | before | after |
| --- | --- | --- |
| basket, prepared (`bench cost`, one run) | 14.1 | 20.3, in a run whose waits were eight times the others' |
| basket as text, `COPY` and upserts | 16.5, 18.5, 17.4 | 10.1, 10.7, 10.4 |
| upload, prepared | 36.7 | 31.7 |
| upload as text, `COPY` and upserts | 53.9, 67.0, 61.0 | 33.0, 28.6, 23.4 |
| `pgbench` simple-update, 64 clients, three runs | 2.85, 2.70, 3.90 | 1.78, 1.85, 2.91 |
| `pgbench` tpcb-like | 4.56, 4.98, 4.56 | 2.96, 3.26, 3.33 |

**A basket costs about 0.6 of what it did, and the target was a third.** In a profile of baskets,
the syncs and writes of the log took 24% of the time, finding the keys 9%, applying entries on both
copies 12%, and the gateway's sessions 17%. Nothing else stood out, and most of the rest is
messages. A basket in the standard layout still visits eleven slices, and each visit is four
messages and two syncs. Only a layout with fewer slices for a store goes lower.

`bench day --profile small --gateways 4 --skew 1.5 --changes-per-second 3000 --fault kill` had no
wrong answer and retried no basket. Whether the whole feed is held at `box` could not be measured on
that machine.

## What failed, and wrong guesses

- **Moving the snapshot lazily.** A statement that finds newer rows must move its transaction's
  snapshot. To save a message, that was put off until the next statement. In 8 of 1,500 seeds a
  doomed transaction's last row count then disagreed with the catalog that it had seen. The snapshot
  now moves at once.
- **An upsert under a savepoint.** Once rolled back, its new rows no longer kept their keys vacant,
  though its success had depended on that (1 of 1,500 seeds). Under a savepoint, new rows take
  locks.
- **Settling in batches made a lock wait for the batch.** An `INSERT` followed by an `UPDATE` of the
  same row would have waited up to 20 ms. A slice now tells the gateway when somebody waits. With
  that, transactions that lock could be settled in batches too.
- **An addition is not a lock.** A scan of a row that the transaction had added to, such as a
  foreign key's check, would have failed validation whenever another addition committed first. It
  now locks those rows. Two transactions that each add to a row and then replace it can still
  deadlock, until the statement's plan has learned to take locks.
- **The snapshot cost less than counted.** Fetching it beside the first statement saves two round
  trips on paper. A basket's p50 went only from 21 to 19 ms, and from 31 to 29 with 2 ms trips.
- **A lost undo.** One seed in 16,800 gave a bulk insert a duplicate key that it did not have. Its
  first attempt had been undone, and an old disk had lost the undo. That was in the rules for
  [recorded positions](recorded-positions.md), and a transaction now records before each bulk write.
- **Not built:** an addition that also sets a column, as in `SET n = n + 1, changed = now()`, one
  with `RETURNING`, and one to a float or to a `numeric` without a scale. All of these take locks.

## Evidence

The model in `crates/model/src/escrow` has two slices with their queues, and settles in any order.
It keeps serializability, exact snapshots and freedom from deadlock in all 238,737 states of three
transactions, and all 21,069,198 of four. Without any one of its ten rules it fails. It leaves out
ranges, validation, inserts and failovers.

The simulator's clients send inserts, upserts and additions that collide, with bounds, and to a
column that ranges and reads test. It catches a planted bug for each of these rules:

| planted bug | seeds with a wrong answer |
| --- | --- |
| `SkipEscrowTest` | 22 of 100 |
| `AddPastLocks` | 36 of 150 |
| `LockPastAdditions` | 60 of 150 |
| `OperatePastRanges` | 5 of 150 |
| `SkipPendingAmounts` | 105 of 150 |
| `KeepSnapshotOnAdding` | 4 of 150 |
| `CommitOutOfTurn` | 39 of 150 |
| `KeepProvisionalSnapshot` | 4 of 60 |

`SkipEscrowTest` first went unnoticed in 150 seeds, because the counters were seldom near their
bounds while two additions were pending. A client that overdraws one on purpose was added.
