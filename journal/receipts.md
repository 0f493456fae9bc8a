# A basket in nine rounds, statement by statement

**Problem.** Most clients send a basket as four statements, and wait for each. That took ten network
rounds, and two syncs in a row. On real machines each round waits for the slowest of 10 to 20
machines, and the busiest store's tills fell behind. Only six of the ten are ours: two for each
statement, to a primary, on to its standby and back by the same way, and two for the council.

## Options

| way | rounds | verdict |
| --- | --- | --- |
| Answer from the primary's memory, and send the statement again after a failover | 8 | Others may take the keys or the stock in between, so the loss of one worker could fail a transaction. |
| Send to both copies at once, as CURP does | 8 | The standby would have to keep requests that have no order yet, and replay them before it serves. That is a new replication protocol. |
| The standby calls the gateway when it has the entry | 9, for 5 messages a slice | Entries would need a return address, and a gateway a table of who awaits what. A call also has a reply, so it is 6 messages after all. |
| **The gateway asks the standby, beside its request to the primary** | 9, for 6 messages a slice | Chosen. The standby's log already has each statement's counts, for requests that are sent again after a failover. |

The standby's answer is a *receipt*. It proves what the answer to a statement that defers its sync
does: both copies have the statement in memory. So nothing new is relied on at the commit. The
primary's answer to the same request is the prepare, and arrives half a round and a sync later,
while the client's `COMMIT` is on its way.

## What it gains

These are from `scripts/count_rounds.py`, with round trips of 4 and 16 ms and no other writers. The
two programs ran side by side, and each figure was fitted twice.

| rounds | `BEGIN` | `INSERT` | `UPDATE` | `COMMIT` | in all |
| --- | --- | --- | --- | --- | --- |
| before | 1.0 | 3.0 | 3.0 | 3.0 | 10.2, 10.1 |
| with receipts | 1.0 | 2.5 | 2.5 | 3.0 | 9.1, 9.2 |
| the floor of any protocol | 1 | 2 | 2 | 2 | 7 |

A worker's sync is hidden too, if it takes up to half a round. Corrections and deletions lock their
rows, and gain nothing. The machine was too busy for a fit beside other writers, and this has not
been run on real machines.

## What it costs

A statement has half as many messages again, and they are of no use on one machine or on a fast
network. So a gateway asks only once eight timestamps in a row have taken over 0.8 ms, and only for
slices whose copies are on different machines. A slow timestamp alone would not do, since a machine
that is short of processor time would then be given more work. A statement of more than 32 slices
does without, and so does one whose commit follows at once.

## What had to be got right

- **The first design left the router to go on with the primary's request,** retries included. But
  if both copies lose a statement, a retry runs it afresh, perhaps with other counts than the client
  has been told, and its answer would then pass for the prepare. This was found by reading. Each
  request is now sent once. If no answer comes, the slice is prepared by a new request, which names
  the one before it and so shows the gap.
- **Only a standby gives a receipt.** One that has since taken over may have the only copy.
- **A late answer is a prepare only if its slice has been sent nothing since.**

The model loses an acknowledged commit without the rule `ReceiptsAreNoPrepares`. The simulator's
clients ask for receipts in two transactions of three, and it catches `CommitOnReceipts` and
`ReceiptForEarlierRequest`.

The check of the promises was run once in each of `workers`, `shared`, `machines` and `torment`, on
a machine that was busy enough to turn receipts on. Its 41,600 transactions took 6,800 of them, and
no promise was broken. Waits were not judged. On a quiet machine that check may ask for none.

## A read by key beside its timestamp

This was designed, and not built. The read would go out at the gateway's last timestamp, and be
accepted if its rows had nothing newer or pending, and the new timestamp showed the same map and
catalog. Two things stand in the way.

- The rows are then right at some moment after the statement arrived, but not always at the new
  timestamp. So it serves only a statement that is known to be all of its transaction. To serve any,
  the timestamp would have to bring the recorded position of the slice, for the gateway to compare
  with the position at which the slice answered.
- A read must be declared before it is made, or a fill may be backdated to before it. Declared at
  the old timestamp, it does not stop a fill whose snapshot lies between the two. If a commit that
  overwrote the fill's source had been acknowledged before the read arrived, the three would have no
  serial order that agrees with real time. The model of isolation must have that case first.
