# How is a key found among 19,000 segments that all overlap?

**The problem.** A full-size worker has [about 19,000 segments](many-segments.md) in each copy of a
slice. Zone maps rule out nearly all of them if the key rises with the table's order, as a receipt's
number does with its date. A table that is keyed by a UUID and ordered by date has no such luck.
Every insert must prove that its key is new, and so read 19,000 Bloom filters, which are far more
than the cache holds.

## The options

1. **Transpose the Bloom filters**, so that one read gives a key's bit in every segment. That saves
   the reads of filters, but not their mistakes. At one false positive in 200, a search would still
   open the key indexes of about 95 segments.
2. **Cut the segments by key as well as by order.** That needs no new structure. But a cut into 32
   ranges gains only a factor of 32, and makes each segment span 32 times as many days, which every
   scan by date would pay for.
3. **An index that each worker builds for itself**, as it does
   [secondary indexes](secondary-indexes.md). A copy that had just caught up would then have to read
   every key before it could take a write, which is just when it may be needed.
4. **A log-structured hash index in the replicated state.** It maps 40 bits of a key's hash to a
   segment, and its files are shipped, checked and repaired as segments are.

Only the fourth was built. The others were rejected by the reasoning above.

An entry only says where to look. A collision therefore costs a wasted search, and an entry for a
segment that has gone is ignored, so neither writers nor compactions ever touch the index. Jobs of
its own turn 16 segments into a *section*, and merge 16 sections into one. Each job writes one file,
so a large merge keeps no flush waiting.

A tablet gets an index only once 32 of its segments overlap in their keys, judged from three of
them. A table whose key follows its order pays nothing.

## What it gains

[The example](../crates/storage/examples/many_segments.rs) makes one tablet of 19,000 segments with
2,048 random keys in each, and gives it a cache of 8 MiB. These times are from an optimised debug
build on one thread of a busy machine, with the files in the page cache.

| | without the index | with it |
| --- | --- | --- |
| insert a row | 278 ms | 0.24 ms |
| insert 1,000 rows | 1.8 s | 107 ms |
| find an old row for a write | 267 ms | 0.23 ms |
| read an old row | 199 ms | 0.27 ms |

Building the index from nothing took 4,234 jobs and 32 s, and wrote 678 MB. It ended at about 188
MB, or 4.8 bytes for each key, beside 526 MB of segments.

The model test of storage and the simulator both use settings so small that their tablets get
indexes. Each passed 300 seeds, and the simulator built an index 37 times in those.

## What is not known, or not helped

- The figures are for storage alone. They were not measured through SQL, nor with segments of full
  size, nor from a cold disk, where a search would wait for one read in each section.
- A load of random keys reads pages for each row, and so reaches about 10,000 rows a second on a
  slice.
- A secondary index or a `UNIQUE` constraint on such a column still visits every segment.
