# An audit of the new commit path

[Additions](additions.md), [outcomes in snapshots](outcomes-in-snapshots.md) and [recorded
positions](recorded-positions.md) replaced the commit protocol. [Reused plans](reusing-plans.md),
[two-level hashing](two-level-hashing.md), [files](files.md) and [`AS OF`](as-of.md) came with them.
None had met a real machine, so somebody who wrote none of them repeated [the earlier
audits](fault-tests.md).

No acknowledged commit was lost and no answer was wrong. [Two breaches](#what-was-found) of the
third promise were found. The fix for one of them came after the last run, so **this audit does not
cover the final code**.

## The promises

These are from the README, [the promises](../docs/promises.md) and the pages on SQL and operations.

| promise | verdict |
| --- | --- |
| 1. An acknowledged commit survives, even a power cut of all that loses a disk in each cluster. One in doubt is whole or absent, and a refused one is absent. | Kept. |
| 2. Transactions are serializable, and see every earlier acknowledged commit through any gateway. Nothing uncommitted is seen. Additions pass no bound. Rows and the catalog are one snapshot, and a load is one transaction. | Kept. |
| A reader does not wait for a paused gateway. | Kept. |
| `AS OF` gives the rows that had been committed by that time. | Kept whenever it answered. |
| 3. With one worker down in each cluster, a client sees no error that it would not have seen otherwise. | **Broken twice.** |
| A small request waits under 1 s for a killed worker, and under 3 s for a pause, a partition or the leader's death. | Kept. Slow disks and packet loss are stated exceptions. |
| With two down, only their rows are refused, by name and within 10 s. | Kept, on one machine. |
| 4. A restarted node serves only once it has caught up, and the copies agree. | Kept. |
| Draining, restarting and replacing fail no request. | Kept. |

## What ran

Ten virtual machines of 4 cores each had four workers and a gateway, and five had a council member,
with TLS and clusters of 4. An eleventh ran `understudy bench faults --clients 3 --batch-rows 20000`
through all ten gateways, and beside it 65 clients that were written for this audit. They sent half
of their transactions as text with varying literals, and half as prepared statements.

- Thirty made transfers between 24 accounts with `CHECK (balance >= 0)`, as additions. Each transfer
  also inserted into one table with two-level hashing and added to another, of 240,000 rows. Some
  had a guard or took a lock. Others added a billion, and then rolled back, returned to a savepoint
  or met a duplicate key.
- Ten inserted single rows. One each changed a small table, replaced or altered a table, and loaded
  CSV files.
- Twenty read by key, by scan, by repeated aggregates and by joins with the small table. A read-only
  transaction had to see a prefix of each client's commits, with exactly the balances and sums that
  follow from it, and all such snapshots had to form one order. Every read had to lie between what
  was acknowledged before it began and what was sent before it ended.
- Two read `AS OF`. One compared the answer with what it had read at that time, and the other
  checked a snapshot of the three busy tables, to within 0.3 s.

Their checker caught all of four errors that were planted in a record: a lost row, a stale snapshot,
a sum that was off by one, and a stale small table. These clients are not in the repository.

| round | code | faults, one after another | the bench's transactions | the other clients' |
| --- | --- | --- | --- | --- |
| 1 | `37b9e0f` | all in the next table but the last two, a power cut of all, and 7 lossy machines | 194,769 | 297,379 |
| 2 | `fe1aba2` | 10 lossy machines | 153,192 | 242,851 |
| 3 | `2788aa7`, with the change of `87d52a6` | the last two in the next table, the leader's death, a power cut of all with one machine back empty, and 4 lossy machines | 78,954 | 166,343 |

The counts include failed attempts. Among the other clients' were 227,790 acknowledged transfers,
207,636 acknowledged inserts, 64 transfers and inserts in doubt, 837 changes to the catalog, 397
loads, 212,297 reads and 3,579 answers `AS OF`. `understudy check` found the copies of all 120
slices equal after each round.

In each of the 21 lossy trials, a machine lost 30 to 50% of the packets that it sent, for 2 to 18 s.
Then 9 lost power, 10 lost power and came back empty, and 2 were destroyed. One of those was
replaced at its address, and one at another by `understudy replace`. None gave `58000` at any
gateway. Which of them led the council was not recorded.

There were 22 errors `58000` in all. Each went to a client of a gateway that was itself cut off,
which is a stated limit. A paused gateway's own clients got two `40001`, which is another.

These are the longest waits, in seconds, of the audit's own clients at gateways that were not
struck. Most rows are one trial. The machines' network is slower than a real one, and their speeds
vary.

| fault | one-row insert | a transfer's `COMMIT` | a whole transfer | any read |
| --- | --- | --- | --- | --- |
| none | 0.2 | 0.1 | 1.4 | 0.5 |
| a machine loses power, and returns on its disk or empty | 0.9 | 0.1 | 1.2 | 0.4 |
| its workers are killed, once or five times running | 0.2 | 0.1 | 0.9 | 0.4 |
| it is paused, or its workers are five times running | 1.8 | 0.1 | 2.3 | 0.4 |
| a gateway is paused | 0.1 | 0.1 | 2.2 | 0.4 |
| the leader is killed or paused | 1.2 | 1.1 | 2.0 | 1.3 |
| a machine is cut off, both ways or one | 2.2 | 0.1 | 2.4 | 0.4 |
| a disk does 20 operations a second | 3.0 | 0.9 | 4.3 | 0.4 |
| a disk is full | 1.1 | 1.0 | 1.3 | 1.3 |
| a worker is drained | 0.1 | 0.1 | 0.6 | 0.6 |
| packet loss and then death | 3.6 | 3.1 | 10.1 | 3.2 |
| a slow disk and then a power cut | 4.2 | 2.5 | 9.7 | 0.3 |
| `understudy restart` | 0.2 | 0.2 | 1.1 | 0.7 |

Despite its keepalives, one of the bench's clients of a destroyed gateway waited for the whole of
its two minutes' patience.

**On one machine**, `bench faults` ran with every kind of fault, in clusters of 2, 3 and 4, and
found every promise kept: nine runs and 847,058 transactions on `37b9e0f`, six and 507,761 on
`fe1aba2`, and two and 190,833 on a later commit. On a build from shortly before `37b9e0f`, one
backup was taken under load with a worker drained and another killed. Restored into a smaller
system, its totals agreed with each other.

**The simulator** ran the same 88,000 ordinary seeds, 10,000 with wrong evictions and 5,000 with
lossy machines on `37b9e0f` and on `fe1aba2`. One failed, on both.

## What was found

| | what | state |
| --- | --- | --- |
| 1 | **One full disk ended the whole system's history.** One machine's disk was filled for 12 s, while the other nine had room. No write failed, but from then on every read `AS OF` an earlier time got `72000`, 132 in all. | Open when this was written. It follows from [the rule for history](../docs/history.md#what-is-kept), but the third promise allows no such error. |
| 2 | **Seed 3262068** left a slice with no current copy up, with one worker down. A forced checkpoint had trimmed log entries that a slow peer had yet to sync. | Fixed in `5fc33fa`, by its author's account. No run of this audit had the fix. |

## What was not tried

- Backup and restore on separate machines, which shared no path. For the same reason each machine
  had its own copy of the files that were loaded. Parquet and S3 were not loaded.
- The systemd unit, clock jumps, partial partitions, and two machines down at once.
- Large data or a saturated system. The audit's own clients made about 200 transfers a second.
- Proof that a given answer came from a reused plan or a cache. The queries were shaped and repeated
  to use them, but no counter was read.
- On separate machines the bench was given no list of faults, so it excused every refusal. Its
  errors were instead matched with the faults by time and gateway.
