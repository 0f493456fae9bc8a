# Snapshots carry outcomes

**Problem.** Under the feed, nearly every scan meets rows whose transaction is committing. A reader
knew the fate of its own gateway's transactions, and had the worker ask any other gateway about the
rest. So one paused gateway held up the readers of all the others for 2.1 s, until it was found
silent. With 400 gateways, some gateway is usually slow. Even a healthy one cost the reader a round
trip, and each commit also cost a message and a log entry of its own on every slice, to say how it
had ended.

The tests had missed the stall because the simulator's limit for a silent node is 3 s, whoever
waits.

## Options

| way | why not, or why |
| --- | --- |
| The worker asks the council instead of the gateway | Every dashboard on every slice would ask one process. Not built. |
| The council tells the slices itself, and readers wait for that | The leader would send a message for each slice of each commit, and readers would wait for a paused primary. Not built. |
| **The council lists the commits that some slice has not logged, and the read carries the list** | The list comes with the timestamp that the reader fetches anyway. Built. |

A gateway keeps one copy of the list and not one for each snapshot. A newer list serves an older
snapshot, because a commit leaves the list only once it is on every current copy, and the list comes
with a map that rules out the other copies. The leader sends the changes since the gateway's last
reply, or the whole list if that is shorter.

An entry has a 64-bit mask of its slices in place of their ids. A bulk commit on 9,600 slices is
then no larger than any other, and a read by key still gets only its own slice's part. Narrowing a
query's list by table was considered and dropped: the dashboards read the very tables that the feed
writes, and a view that was used for a table that it had not declared would have given a wrong
answer.

**Transactions that validate.** One with plain reads needs its timestamp before it is decided. It
used to take that from the leader's memory, where no list could know of it. It now takes it from the
log, and is listed as undecided. That costs it one more sync at the council. In return no two of
them share a timestamp, which had needed a rule of its own, and the leader no longer remembers which
tables they change.

## Settlement in order, or in any order

Additions that share a row must become versions in timestamp order. Commit `e64eb3c` guarantees that
order: a settlement brings the slice its whole part of the list, the slice applies what it has open
in timestamp order, and it holds a commit back behind an undecided stamp that shares a row with it.
Orphans had to be settled from the council's list too. It passed 150 seeds of each regime.

Storage then turned out to fold amounts in any order of arrival, in about 30 lines. So `3b91596`
took the ordering out again. A settlement now names only its own gateway's outcomes, and no commit
waits for another. The two were not timed against each other.

## Cost

In the example `commits`, at 2,500 baskets a second, the list had 19 to 101 entries when it was
sampled, and took at most 971 bytes.

A basket visits about eleven slices. It used to make three log entries on each: to lock, to prepare
and to resolve. With [one visit](../docs/design/transactions.md) to each slice and settlements, it
makes 10.6 in all on 16 workers through one gateway, and 13.1 through four. On 400 workers with 50
gateways it makes 22.5, because no two commits of a batch then share a slice. Batching saves nothing
there.

The Raft library followed each entry of the council's log with an empty message to each follower, to
say that it was committed. No follower answers from its state, so those are no longer sent. A lone
one-row commit went from 18.6 messages to 14.5, of which the council's share went from 14 to 10:
four for the snapshot, two for the proposal and four for the log.

## What a reader still waits for

`crates/worker/tests/transactions/outcomes.rs` has twelve clients transfer money through one
gateway, pauses that gateway four times, and reads every row through the other, in simulated time
and under eight seeds.

| the paused gateway's transactions | the longest read |
| --- | --- |
| lock and write | 9 ms |
| also validate a plain read | 2.5 s |

A commit of DDL delays no reader, as before: the catalog changes in the entry that decides it.

The second row could be shortened only by aborting a validating transaction whenever a reader has
waited for it, and a long validation beside many readers would then never finish.

## What failed

- **The second row was 4.2 s at first.** A worker asks a gateway about the transactions that have
  lasted for two sweeps, and gives up after 2 s. Those that were a sweep younger then needed 2 s of
  their own. Readers used to force each outcome themselves, which had hidden this. A gateway that is
  found silent now loses at once all that others are waiting for.
- **A dead gateway's last commits** used to stay with the council until it was started again. That
  was harmless until every read carried them. The first gateway that has not expired now settles
  them. The council still keeps their timestamps, in case their gateway was only paused and asks
  again.
- **A transaction that fails validation and is then backdated** kept readers waiting while it asked
  other gateways what they had read. It now withdraws its stamp first, and gives up at the first
  answer that rules it out. This was found by reading.

## Evidence

The model has the list and three rules for it, and finds a wrong answer without each, in 6 to 13
steps. With `UnlistBeforeSettling` planted, 7 of 30 seeds failed, and with `IgnoreUndecidedStamps`,
20 of 30.
