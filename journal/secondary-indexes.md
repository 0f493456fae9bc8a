# Secondary indexes, derived and cached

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

**Costs.** Eight bytes of cache for each row and column. The first lookup builds it, and so does the
first after a restart, a failover or an eviction; where the cache is too small to keep it, an index
is slower than none. Recent rows are scanned. A value that occurs in more than one row in 64 is also
found by scanning.
