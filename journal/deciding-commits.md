# Where a commit is decided

**Problem.** Transactions commit by two-phase commit, and the decision has to be logged somewhere.
At first it was logged by one of the transaction's own slices, called its *home slice*, after the
gateway had taken a commit timestamp. Between those two moments, any newer snapshot might have to
include the transaction. A reader that met its prepared rows therefore had to wait for the decision,
which took a sync on three disks. Under the feed, nearly every scan of today's sales meets such a
row. If the home slice's worker was paused, every such reader waited for the failover.

**How we knew.** We ran the parts of the load separately, at `box` on a shared machine:

| load | dashboard p50 | workers' protocol threads |
| --- | --- | --- |
| queries alone | 3.0 ms | 1.8 cores |
| with uploads, 125 commits a second | 4.4 ms | 3.0 cores |
| baskets, 1,300 a second, and only one query a second | 8.5 ms | 10.2 cores |

In the last row two thirds of the machine was idle, so the dashboards were not short of processors.
They were waiting for commits. Pausing a worker confirmed it: hedged reads hid the pause from every
scan, and yet the dashboards' p99 rose to 638 ms.

## Options

| way | readers | why not, or why |
| --- | --- | --- |
| the home slice decides (built; `dbcb8c3`) | wait for a decision, and for its failover | |
| snapshots lag behind the oldest undecided commit | never wait | they would miss commits that had been acknowledged |
| a reader pushes the writer to a later timestamp | never wait | the decision may be on its way to the disks already; a writer under many readers never finishes |
| **the council assigns the commit timestamp as it logs the decision** | never wait | the council is on every commit's path, and it was already, for the timestamp |

The idea is that timestamps need not be consecutive. The council's leader issues snapshot timestamps
from a reserved range of 2¹⁸. When the log entry that decides a commit is applied, the commit gets a
timestamp *above that whole range*, and the next range begins above the commit. So no snapshot is
ever later than a commit that is still on its way through the council's log.

With each snapshot, the council tells the gateway which of that gateway's commits lie below it, and
the gateway attaches this to its reads. A worker that meets a row prepared through the same gateway
then needs to ask nobody. For a row prepared through another gateway it asks that gateway once, and
is answered from memory.

This had three further benefits.

- A commit takes one round trip fewer, since taking the timestamp and logging the decision are one
  step.
- Under [early lock release](early-lock-release.md), a transaction that depends on another no longer
  waits for that one's outcome to reach the slices. It follows the other to the council, usually in
  the same log entry.
- When two workers of a cluster are down, no transaction is left in doubt on other slices.

**The price.** The council now syncs its log for every batch of commits, which takes about one core
among its three members at `box`. If it loses its majority, a commit that was already proposed ends
in `40003` (outcome unknown), where it used to be plainly refused. A transaction that has made plain
reads (reads without locks) still needs its timestamp first, to validate them. Readers of its rows
wait for it as before.

## Measured

These are runs of `bench day --profile box` for 12 to 25 s, an hour apart on the shared machine.
[The benchmarks](../docs/benchmarks.md) have alternating runs on another machine, where the
dashboards' p99 fell by a third and not by half.

| p50 / p99, ms | dashboard | report | basket | dashboards' p99 as a worker is paused |
| --- | --- | --- | --- | --- |
| the home slice decides | 8.2 / 33 | 67 / 370 | 31 / 7,000 | 638 |
| the council decides | 4.6 / 16 | 28 / 162 | 14 / 62 | 24 |

**The wrong guess** had been that the dashboards were slow for lack of processor time, and [much
work on threads](threads.md) followed from it. The experiment that disproved it, running the feed
with almost no queries, took one minute.
