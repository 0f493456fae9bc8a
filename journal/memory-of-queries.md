# Memory that the pool did not know of

**The problem.** Sorts, groupings and hash joins ask the memory pool before they grow. To find what
does not, 35 memory-hungry statements were run on 8 million rows (1.7 GB), with 256 MiB for each
worker and for the gateway, while their private memory was watched. A process that passed 5 GB was
killed.

| statement | before | cause | now |
| --- | --- | --- | --- |
| `string_agg` of everything | gateway 2.2 GB | a text counted as its 16-byte view | `53200`; no growth at the gateway |
| the same in four groups | gateway 3.3 GB | the same | 1.4 GB at 12 s, when it was stopped |
| `count(*) OVER ()` | gateway 2.2 GB | windows count nothing, and hold their whole input | `53200`; partitions are computed as they end |
| `array_agg(id) OVER ()`, 100,000 rows | past 5 GB | a copy of the array for each row | `53200` |
| `id = ANY (an array from a subquery)` | a worker at 20 GB | the join copied it for each row of a batch | 550 MB; such a join takes 16 rows at a time |
| `string_to_array` of 100 million parts | past 5 GB | no bound on the parts | 1.2 GB more than before it, at 12 s |
| `repeat(s, 100000)` | a worker at 3.2 GB | 1 GiB was allowed for each batch | `53200` at 860 MB |

The fifth row also explained why `x > (SELECT percentile_cont(..) ..)` would have been ruinous: the
percentile was taken after the join. It is now taken before.

**Still uncounted** at that time, and since covered by [budgets](statement-budgets.md), were a
function's results for one batch, up to 256 MiB on each thread, a computed series of up to 20
million values, and the states of a few huge groups while they are merged from disk. These matter
only where the budgets are a few hundred MiB and the machine has no more.

**Stalled readers.** With 20 clients each asking for a join of 2 million rows and reading none,
every other join got `53200`. Ending such queries would punish a cursor that is merely slow, and
spooling them at once would let an endless result fill the disk. A query can already be run again
without repeating a row, so one that has waited a second for its client is dropped when a worker's
pool is half full, and is run again, into a spool file, only if the client reads on. Other joins
then took 52 to 68 ms, against 26 to 65 with no such clients (a development build, on a shared
machine). The first try did nothing, because a query whose rows were not being read was not being
polled either.

**A snapshot held for an hour,** beside the `small` day with a slow reader and an idle transaction,
gave the same sums at each of seven readings. No request failed and no answer was wrong. The fullest
undo journal reached 46 MiB, and the largest worker 1 GB, as the lines grew from 1.1 to 4.4 million.
That was a development build at idle priority on an overloaded machine: it fell behind the feed, and
its waits say nothing.
