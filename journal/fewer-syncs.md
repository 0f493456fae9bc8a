# One sync on each worker for a commit

**Problem.** The feed took half of the processor. A basket, which inserts ten lines and adds to ten
rows of stock, waited for four syncs in a row, and the busiest tills queued behind that.
[The earlier study](cost-of-messages.md) had removed the hand-offs around each sync.

## What one basket did, on four workers

| step | messages | syncs | is it needed? |
| --- | --- | --- | --- |
| the client's four statements | 8 | | yes |
| the snapshot, from the leader and a follower | 4 | | yes, or a statement could miss a `REVOKE` |
| `INSERT`, on one slice | 4 | 2 | the syncs can ride on the next statement's |
| `UPDATE`, on about seven slices | 22 | 8, two in a row | one sync on each worker would do |
| the decision | 6 | 3 | one follower is enough |
| settling, with five other baskets | 1 to 3 | 0 to 1 | it is lazy already |

The profile is flat. Finding and applying rows is 20%, syncing 13% and sending 8%, and the largest
function is the allocator's, with 4.5%. Time follows wake-ups, at about 60 µs each: a thread does
little each time, and our reading is that it does that with cold caches.

## What was built

- **Sync groups.** The gateway tells each worker how many entries of a call it will log, as a
  primary and as a standby. The earlier study had put off the primary's own sync without knowing
  whether more was coming, and gained nothing. A group that stays incomplete falls to the timer of
  lazy entries, so groups need no timer.
- **Deferred syncs.** A statement that is usually followed by another is answered from the memory of
  both copies. A wrong guess costs the commit one more round to those slices.
- **Thrifty replication** in the council. Its price is up to 10 ms when the follower in use stalls.

- **Fewer idle wake-ups.** Tokio wakes a thread twice for a distant timer, so distant deadlines are
  moved to where it wakes once. The heartbeats of a cluster fall into step. No timer fires later.
- **A thread for large messages,** so that short queries do not queue behind catch-up.

## Measured

These compare `76d2321a` with the changes, alternately or side by side, on four cores and a real
disk. Builds kept the machine's load average between 100 and 350, so trust the counts most.

| | syncs: before | after | processor ms: before | after |
| --- | --- | --- | --- | --- |
| a basket, 4 workers, 305 a second | 11.5 | 5.0 | 4.92, 4.98, 5.00 | 4.40, 4.43, 4.42 |
| of that, the council (thrifty replication alone) | | | 1.08 | 0.86 |
| one `UPDATE` of ten rows (nothing is deferred) | 12.9, 11.4 | 6.6, 7.0 | 5.6, 5.9 | 5.0, 5.6 |
| six `UPDATE`s of one row (little to group) | 17.9, 18.4 | 7.9, 7.6 | 9.1, 8.7 | 7.5, 7.1 |
| the same from 32 clients | 7.1, 6.7 | 3.3, 3.0 | 2.5, 2.6 | 2.5, 2.6 |
| pgbench's simple-update, 32 clients | 2.8, 2.5 | 2.1, 2.0 | 1.48, 1.51 | 1.43, 1.29 |
| a basket, 16 workers, 152 a second | 26, 25 | 19, 18 | 11.3, 12.4 | 10.3, 13.0 |
| an upload, 16 workers, 15 a second | 95, 104 | 51, 50 | 76, 75 | 73, 75 |

One client made 139 and 152 of the transactions of six statements a second, against 96 and 97.
Side by side under a mixed feed, a basket's p50 was 6.7 to 7.2 ms against 7.7 to 9.1, and its p99 19
to 24 against 22 to 32, lower in each of four runs. When queries saturated the cores there was no
gain, and the dashboards' p99 was worse in all three runs: 23, 85 and 138 ms against 19, 70 and 67.
With half those queries it was level. Both programs had runs with a basket p99 of 0.2 s or more, and
the new one had the worst, 1.1 s twice. We suspect the shared disk, and have not shown that. `box`
was not run.

An idle worker woke 8 times a second against 15, and took 0.127% of a core against 0.162%. On a
quieter machine the old figure was 0.10%. Two groups of a cluster could then stay in opposite
phases, which has since been fixed and not measured. Most of the rest is 16 calls a second to send
and receive heartbeats, and two ticks.

The thread for large messages showed no gain while a worker caught up on 8 million lines: the
dashboards' p99 was 21, 18 and 16 ms, against 19, 19 and 15. A larger catch-up has not been tried.

**The wrong guess** was that the syncs and their wake-ups were a large part of the processor time.
Halving them saved a tenth, so the aim of 2 ms for a basket is missed, and the floor of about 0.7 ms
is six times away. What is left is 2.3 ms on the workers, 1.2 at the gateway and 0.9 in the council,
spread over 30 sends. Where slices are seldom written, settling them takes a round of its own, which
is two fifths of an upload's messages on 16 workers by our count from the code.

2,870 new seeds of the simulator passed, 370 of them in the special regimes. Half of its operations
defer their sync. The model loses an acknowledged commit without the rule `SyncWhatWasDeferred`.

## Not built

| way | why not |
| --- | --- |
| Answer every statement from memory, and sync at `COMMIT` | That is one more round to every slice: 22 messages for a basket. |
| Answer from the primary's memory alone, and replay after a failover | Others may take the keys or the stock in between, so the loss of one worker would fail a transaction. |
| Standbys acknowledge to the gateway | It saves 5 of 36 messages on four workers and none on 16, and the primary could no longer hold commits still during a change of roles. |
| The council syncs in place | A stalled disk would then stop its heartbeats, and every snapshot would wait behind a sync. |
| The program's code in huge pages | Tried by remapping it: 4.48 ms for a basket against 4.65, for 150 MB in each process. |
| `O_DIRECT` with `O_DSYNC` | In a trial program, 15 µs of processor time for a sync against 18. |

## Review

An independent review read the commit path, and found no way to decide a commit with a statement
that is not durable. It then ran 27,840 commits on real processes, with two workers, with four, and
with two clusters of two. They had one to three pairs of statements, so that guesses were often
wrong, and some had savepoints, reads of their own rows or bulk writes. Workers and council members
were killed or paused, one at a time and then whole clusters of workers.

- No commit was lost or partial, and the copies agreed.
- The loss of one node gave no error. That of both copies gave some open transactions `40001`, as
  designed, where `76d2321a` let them go on.
- With a follower dead or paused, the median was 11 to 13 ms, against 11 with none.
- A paused worker held up commits for 1.5 to 1.8 s, against 1.5 and 1.7 before.

The data was in memory, and power was cut only in the simulator.

## The wait for somebody else's sync

It was 20 ms. With messages of 1 to 2 ms, four statements now and then took longer, and their
transaction waited for two syncs. The test was at first given even delays. It has its random ones
again, and the wait is 30 ms, which four statements cannot take there. An entry that nobody waits
for is thus durable up to 10 ms later.
