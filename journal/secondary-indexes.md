# Secondary indexes, derived by each worker

**The problem.** `CREATE INDEX` built nothing. Zone maps serve a column that the table is sorted by,
and the key index serves the key. For any other, every value was tested.

**Options.**

1. *Leave it, if scanning is quick enough.* Measured below: it seems quick to a user, but takes up
   to 79 ms of processor time for each lookup, and that grows with the table.
2. *An index in each segment's file.* Every flush and compaction would pay for it, the feed's
   included, and `CREATE INDEX` would have to rewrite the table. Not built.
3. *A Bloom filter for each block.* It is a sixth of the size, but a value that is in most blocks
   gains nothing. Not built.
4. *Hashes and positions, derived from a segment's column at first use, and kept in the cache.*
   Chosen. A segment never changes, so its index cannot go stale. The log, the fallback and catch-up
   know nothing of it, and every candidate is tested again, so a collision costs only time.

**Measured** with `SELECT count(*), sum(id) FROM v WHERE column = constant` on 30 million rows and 8
workers: 100 different constants each, with no result cache. One run, on a machine that was
overloaded by other work, so the workers' processor time says more than the clock does.

| column | rows found | processor ms, without | with | median ms, without | with | first lookup, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 32 characters, unique | 1 | 79 | 3.6 | 23 | 4.0 | 495 |
| `bigint`, unique | 1 | 33 | 11 | 13 | 3.8 | 245 |
| `integer`, 20,011 values | 1,500 | 27 | 8.3 | 10 | 8.9 | 449 |

At 2 million rows it gained nothing.

## From the cache to the disk

An index took eight bytes of cache a row. One that outgrew the cache was rebuilt by every lookup,
and evicted the dashboards' columns too. So it is now a file of the worker's own, with pages of
1,024 entries in [the segments' encodings](segment-encodings.md). The objections to option 2 still
hold, and workers have no catalog from which to learn of an index.

With 30 million rows, two workers of 128 MiB and four cores of a busy machine, for seven rows of one
customer:

| median ms (the workers' processor ms) | no index | first lookup | later lookups |
| --- | --- | --- | --- |
| in the cache, over Parquet | 133 (254) | 1,208 (2,360) | 1,269 (2,421) |
| in the cache, over the new segments | 39 (62) | 1,343 (2,280) | 1,000 (1,841) |
| on disk | 27 (45) | 1,088 (2,120) | 16 (21) |

That index takes 0.9 bytes a row. A background builder was considered, but the lookups just after
`CREATE INDEX` would then gain nothing. Instead a worker indexes about 134 million rows at once, and
beyond that a sixteenth of the table with each lookup.

**Costs.** The first lookup after a failover builds the index again, on the other copy. A lookup
still reads one page for each segment. Recent rows are scanned, and so is a value that occurs in
more than one row in 64. The files of a dropped index stay until their segments go, or the disk is
nearly full.
