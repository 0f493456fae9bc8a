# Where the batch's time went

**The problem.** Restocking 20 million rows on 16 workers took 15 s of processor time, by `perf`.
With `worker_memory` at 64 MiB the same rows on two workers took 55 s, and each worker held 180 MiB.
The machine was shared, so processor time is the figure to trust.

| share of the 15 s | cause | change |
| --- | --- | --- |
| 28% | each key was sought in its segment from the top, through the Bloom filter and two binary searches | the search goes on from where the last one ended, so that looking up many keys becomes a merge |
| 17% | one hash table of 1.25 million rows a worker, on one thread | join one range of the stored order at a time, and give each slice a task |
| 7% | rows were sorted for the index, and again for the file | they are not sorted again where the two orders are the same, and not at all if they arrive in order |
| 6% | rows were also sorted by hash, to compare them with others' key locks | use the keys that are sorted already |
| 5% | before-images were listed one by one, under the slice's lock | the sets are made off the lock, and only intersected under it |
| 6% | a worker sent its own rows to itself through a socket, on the threads that carry commits | they are handed over |

That left 6.0 s, of which the threads that carry commits spend 0.2 s instead of 1.7 s. A quarter of
the rest goes on writing segments, a fifth on the join, and a fifth on looking up keys.

**Ranges instead of spilling.** A join that did not fit was partitioned into files by hash. That is
general, but it scatters the rows, so every batch of them overlapped every segment, which made both
searching and compaction slow. Where the sort order of both tables begins with a join column, the
join can be run for one range of that column at a time, by adding a condition to the two scans. The
writing operator cuts ranges of about 32,000 rows from its segments' bounds, so nothing spills and
rows come out in order. That took 9 s instead of 55. A merge join would need no hash table, but a
scan is not in order while a table has recent rows or overlapping segments, whereas joining by
ranges works either way. Spilling remains for other joins.

**Memory.** The process, its threads and the allocator's partly used pages came to about 40 MiB that
no budget counted. Three settings of the allocator changed that by less than 6%. That amount is now
taken out of the half of the memory that goes to the cache.

| `worker_memory` | a worker's share of the batch, decoded | most private memory | the batch |
| --- | --- | --- | --- |
| 128 MiB | 560 MB | 113 MiB | 18 and 22 s for 40 million rows |
| 64 MiB, spilling by hash | 280 MB | 189 MiB | 55 s for 20 million |
| 64 MiB, by ranges | 280 MB | 104 MiB | 9 and 10 s |
| 64 MiB, with the smaller cache | 280 MB | 78 MiB, which is still too much | 25 and 35 s, on a busier machine |

[Another allocator](little-memory.md) later brought that to 49 MiB.

**Disk.** Each disk keeps a reserve of free space. It was measured twice a second, and when a batch
had used it, everybody's writes were refused. Now each large batch asks both of its disks first, and
must leave twice the reserve, so it is refused while the feed still has room.
