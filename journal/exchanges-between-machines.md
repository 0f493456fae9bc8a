# Exchanges between machines

**Problem.** Among 128 workers, a shuffle of 10 million rows had 8,192 streams, each on a connection
of its own, and every waiting reader probed its producer five times a second. One such query set off
the collapse of a whole day. [Relays](one-exchange.md) existed, but each decoded, repartitioned and
encoded every row, so they were used only where streams had under 1,000 rows.

## Options

| | | |
| --- | --- | --- |
| more rows for each of the library's streams | one constant | every row is partitioned twice, and encoded and decoded three times |
| a grid: one hop within the machine, and one across | one relay, not two | 3,200 × 407 connections |
| relays that forward Arrow streams unread | no decoding | a header of hundreds of bytes for each pair of workers, which among 3,200 has one row |
| **relays that forward parcels of bare columns** | a parcel costs three bytes or so, and two for each column | an encoding of our own |

Only the last was built. A producer sorts each batch once, by the storage hash, and only the
consumer decodes it. A relay has no plan: it copies parcels into the lanes that their addresses
name. Integers and decimals travel in the fewest bytes that hold their batch's values.

**`datafusion-distributed` had to go.** Its boundaries carry record batches, so nothing could pass
through them undecoded, and it hands the gateway a plan for each task. We already supplied its
planner, its transport and its registry of tasks, and added a column of tokens to defeat its hash.
What replaces the rest is [`exchange`](../crates/dispatch/src/exchange/mod.rs). A task of a stage is
now one future, which is demoted between pools as any other is.

**Flow control** keeps the rule of DataFusion's repartitioning: a producer may stop only if none of
its readers is waiting, since that reader may need the end of its rows before the others can go on.

**Health.** Any reader that loses a pipelined task ends the attempt for all. So the readers of one
task take turns to probe it, and each waits up to 1.4 s longer than it would alone.

## Measured

Workers of 512 MiB in loopback machines of eight, on five cores of a machine that was busy with
builds, so only processor time is given. Cells are the workers' and then the gateway's milliseconds,
as the median of three runs. All answers were equal before and after.

| | 16 workers, before | after | 128 workers, before | after | 128 against 16 |
| --- | --- | --- | --- | --- | --- |
| join, 10 million rows shuffled | 2,875 + 18 | 2,093 + 8 | 11,920 + 165 | 3,321 + 42 | 4.1, now 1.6 |
| the same, with a text | 7,303 + 28 | 5,443 + 16 | 20,311 + 274 | 7,859 + 93 | 2.8, now 1.4 |
| 5 million groups of those rows | 3,214 + 16 | 2,378 + 10 | 20,840 + 269 | 4,674 + 57 | 6.5, now 2.0 |
| join, 200,000 rows shuffled | 135 + 10 | 78 + 5 | 840 + 48 | 345 + 16 | 6.2, now 4.4 |

Loading the table by `INSERT .. SELECT` among 128 workers took 95 s and left 29,500 connections. It
now takes 10.5 s and leaves 3,600, of all kinds. The encoding, the relays, the tree and the turns
were not measured apart, but the figures for 16 workers have neither relays nor a tree.

The aim was 1.5 times. Part of what is left is not the exchange: among 16 workers each one's keys
are dense enough for the join to index an array, and among 128 it hashes them.

## One request for each machine

Intermediate aggregators now follow the machines, and a gateway keeps to one in each. These are two
runs of each way, alternately, on 16 machines of eight workers with 200,000 rows.

| | to each worker | to each machine |
| --- | --- | --- |
| a scan that is pushed back | 19 + 5.4; 21 + 6.1 | 19 + 2.2; 24 + 2.4 |
| a join and an aggregate | 106 + 14; 94 + 12 | 114 + 5.4; 130 + 5.6 |
| a shuffle, whose plans go the same way | 451 + 23; 440 + 22 | 422 + 6.3; 457 + 6.8 |

The gateway's work falls by three fifths or more, but the total does not, and for a planned task it
rises by up to a quarter. Every worker must still be woken, and the aggregator runs one more plan.
So groups begin at 33 workers only where they keep messages off the network, and otherwise at 129.
We had hoped for 0.04 ms for a visit's messages. In a profile of a visit of 0.1 ms, a little over
half was outside its handler, though only 15% was in the kernel. That is unchanged.

## Hedging sooner

A worker used to be probed after 8 ms and 0.1 more for each task, and had as long again to answer.
It is now probed once it has taken three times as long as half of the others, if that is sooner.
This is meant for thousands of workers, where the two waits came to half a second, and was not
measured there. Among eight it gained nothing: in one small day each, the dashboards' p99 during a
failure was 16 ms before and 20 after for a kill, and 25 and 28 for a pause. A closed connection
already redirected at once.

## Gateways

At 3,200 workers the day's work at the gateways was estimated at 14 cores, from measurements up to
512. A gateway has up to five connections to each worker, since commits and keyed reads go straight
to them, so 400 gateways would have six million. `plan` therefore chooses 16, or one for every 200
workers. That number has not been tried at full size.

## Still wrong

- A wide day with 10 million lines, at 5/32 of its rate on five busy cores, was not held. The
  dashboards' p99 was 16 s and 268 requests timed out, with no wrong answer and no failover.
- Creating and dropping an empty table takes 1.5 ms on every worker, in the transaction layer.
- Every worker still asks the gateway itself whether a long query has ended.

## Review

An independent review found no wrong answer, deadlock or leak. It sent 28 kinds of value, with
nulls, and texts of 6 MB through each shape of exchange. It ran 225 joins, groupings and large
writes on six workers of 128 MiB, each with a kill, a pause or a cancel request at a random moment.
Another 33 had three faults each, among 42 workers. It tried no skew among more than 32.

- Rows were [kept for tasks that had ended](bugs/lanes-that-are-never-opened.md), as they were
  before the change. That is fixed.
- With 380 MB for one key among 32 workers of 128 MiB, a join that used to get `53200` now ends in
  2 s. No worker had more than 62 MiB.
- A stalled client does not hold back such a skewed shuffle, since the other consumers are waiting.
  Its rows go to disk, here 273 MiB, where the library had kept them in memory.
