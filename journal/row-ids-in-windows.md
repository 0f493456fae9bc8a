# Writing a modest table without a key

**The problem.** A scratch table of about a million rows took 5 to 7 s of processor time. Its rows
were placed by consecutive ids, which hash to every slice. So each task sent each slice a tiny
batch, and a batch of under 2,048 rows goes through the log as values. Above 32 workers the rows
were shuffled once more first.

| option | verdict |
| --- | --- |
| Always shuffle to the slices | Reasoned. On 128 workers a slice still gets too few rows for a segment. |
| Invert the hash | Reasoned. It can be done for ids of 8 bytes. But those would be random, so they would not compress, and a table would lose the order in which it was filled. |
| Draw ids for the task's own slices | Reasoned. It takes 3,200 draws a row on 3,200 workers. A table that is filled from one store's rows would also stay on that store's workers. |
| Draw ids for a window of slices | Built, and [kept as a patch](trials/row-ids-in-windows.patch). |

A window begins at a random slice, and moves on after 16,384 rows for each of its slices. Its width
balances the draws against the cost of one more slice, taken as 2 ns and 3 ms. For 50,000 rows that
is 1 slice on 16 workers, 3 on 128 and 17 on 3,200. It follows the rows that really come, so a write
that was underestimated soon costs only 300 draws a row there. Writes of over 50,000 rows a slice
are left as they were.

These are from 16 workers, measured as in [the entry on dimension tables](dimension-tables.md).

| statement | messages | MB | processor ms (worst) |
| --- | --- | --- | --- |
| group 820,000 lines into 290,000 rows, read them and drop them | 4,501, now 2,149 | 32, now 25 | 2,480 (2,650), now 1,195 (1,340) |
| copy 820,000 lines and drop them | 7,265, now 2,315 | 96, now 59 | 4,123 (4,896), now 2,007 (2,207) |

The goal was a tenth, and this is a half. Of the 1,195 ms, the grouping alone takes 300 to 480, and
making and dropping an empty table 85. A profile gave about a quarter to the draws, which a build
for debugging does not inline, and a sixth to building segments. A release build was not measured.

The price is that a modest table lies unevenly. That nearly went wrong: sizes were counted on 16
workers, which among 3,200 would mostly have found no row, and a million rows would then have been
broadcast. So the patch has such a table counted on every worker, at most once in two seconds while
it is queried. Its columns are still sampled on two, which may show too narrow a range.

**It was not taken.** The manual promises that a table without a key is spread evenly, and this
leaves one of a million rows on a few slices. It also adds a visit to every worker, whose cost among
3,200 is unknown. Drawing ids for the task's own slices would be as even as the source is, and needs
a cheap way to construct them.

## What was done instead

The ids are as they were, so the table is as even as ever. The cost was in the batches, and not in
the slices. Where each task would give a slice too few rows for a segment, but all together give it
enough, the rows are first shuffled to their slices. A scratch table of 911,000 rows on 16 workers
then takes 1.6 to 1.9 s of processor time where it took 4.9 to 5.2, of which its grouping is 0.5.
[The entry on the hash join](own-hash-join.md) has the method. A table with a key is not shuffled
for this, since an error in computing a row could then no longer name it.

On 256 workers of real machines, 96,000 rows took 2 to 7 s on an idle system. By the code, one or
two tasks wrote all 768 slices, six at a time, each waiting for its syncs. Now a writer with under a
megabyte in all sends 32 batches at once, and each process writes its own slices. The wait was then
0.4 s. Those two changes were not measured apart.

Ids that lie in one slice of each worker would need three draws a row and a third of the messages.
That was not built, since a resize would leave such a table uneven.
