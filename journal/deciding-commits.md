# Where a commit is decided

**Problem.** At first one of a transaction's slices, its *home*, logged the decision, after the gateway had taken a commit timestamp. Between those two
moments any newer snapshot might have to include the transaction, so a reader that met its rows had to wait for three disks. Under the feed nearly every scan
of today's sales meets one. If the home was paused, every such reader waited for the failover.

**How we knew.** Taking the load apart, at `box` on a shared machine:

| load | dashboard p50 | workers' protocol threads |
| --- | --- | --- |
| queries alone | 3.0 ms | 1.8 cores |
| with uploads, 125 commits a second | 4.4 ms | 3.0 cores |
| baskets, 1,300 a second, and only one query a second | 8.5 ms | 10.2 cores |

The last row had two thirds of the machine idle, so the dashboards were not short of processors. They were waiting for commits. A paused worker
showed the same from the other side: hedging hid it from every scan, and the dashboards' p99 still rose to 638 ms.

## Options

| way | readers | why not, or why |
| --- | --- | --- |
| the home decides (built; `dbcb8c3`) | wait for a decision, and for its failover | |
| snapshots lag behind the oldest undecided commit | never wait | they would miss commits that had been acknowledged |
| a reader pushes the writer to a later timestamp | never wait | the decision may be on its way to the disks already; a writer under many readers never finishes |
| **the council stamps a commit as it logs it** | never wait | the council is on every commit's path, and it was already, for the timestamp |

The idea is that timestamps need not be dense. The leader issues snapshots from a span of 2¹⁸. A commit is stamped *above the whole span* at the moment
that its log entry is applied, and the next span opens above it. So no snapshot is ever later than a commit that is still on its way through the log.

Each snapshot comes with the list of its gateway's commits below it, and the gateway attaches what it knows to the read. A worker that meets a prepared
row of that gateway asks nobody. For another gateway's it asks once, and is answered from memory.

Three things came free. A commit has one round fewer, since stamping and deciding are one step. A borrower of a [hot row](early-lock-release.md) no longer waits
for its lender's outcome to reach the slices: it follows the lender to the council, usually in the same entry. And with two workers down, no
transaction is left in doubt on other slices.

**The price.** The council now syncs for every batch of commits, about one core among its three members at `box`. With its majority gone, a commit
that was put to it ends in `40003` where it used to get a plain refusal. A transaction with plain reads to check still needs its timestamp first, and readers
of its rows wait for it as before.

## Measured

`bench day --profile box`, 12 to 25 s, on the shared machine, an hour apart. [Benchmarks](../docs/benchmarks.md) has alternated runs on another, where the dashboards' p99 fell by a third and not by half.

| p50 / p99, ms | dashboard | report | basket | dashboards' p99 as a worker is paused |
| --- | --- | --- | --- | --- |
| the home decides | 8.2 / 33 | 67 / 370 | 31 / 7,000 | 638 |
| the council decides | 4.6 / 16 | 28 / 162 | 14 / 62 | 24 |

**The wrong guess** had been that the dashboards were slow for want of processor time, and [much work on threads](threads.md) followed from it. Running
the feed against an almost idle query load, which showed otherwise, took one minute.
