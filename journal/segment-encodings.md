# Segments that are made for scans

**The problem.** A worker holds about twenty times its memory. With ten times stored, a scan took 5
to 7 times as long as DuckDB's or ClickHouse's. A Parquet segment interleaved its columns every
8,192 rows, and each piece cost an `open`, a read and a `close`: 86 MB/s from a disk that gives
1,890. Decoding took 1.7 to 3.0 ns a value. The cache held decoded rows of 89 bytes, against 10.5
encoded. The key index and its filter were 41% of the disk, and a cold lookup read a filter of 0.6
MB.

**The roofline** for one warm column is about 0.55 ns a value: 0.22 to copy it from the page cache,
0.07 for its checksum, and 0.25 to unpack it and use it.

## The formats that were tried

1. *Other options of Parquet.* Only `PLAIN` decodes much faster (2.3 to 3.8 times), and it takes 1.8
   to 7.6 times the bytes.
2. *Vortex 0.90,* whose compressor samples each block and chooses a cascade of encodings.
   [`vortex-trial`](vortex-trial/src/main.rs) is the program.
3. *`fastlanes` and `fsst-rs`,* with our own choice among frame of reference, runs, dictionaries and
   differences. Chosen.

Both ran on the trial's columns, in blocks of 8,192 rows, on one core of a busy machine. Each figure
is the best of nine, and Vortex's comes first. Our decoding begins at the stored bytes. Vortex's
begins at its arrays, and its bytes leave out their metadata.

| column | bytes a value | ns to write a value | ns to decode it | ns to get one row |
| --- | --- | --- | --- | --- |
| receipt: ascending runs | 0.50, **0.15** | 111, **6.7** | 2.7, 2.3 | 6,034, **38** |
| customer: runs | 0.65, **0.49** | 102, **4.8** | 3.9, **1.9** | 6,912, **39** |
| product | 2.00, 2.00 | 46, **2.8** | 0.70, 0.57 | 130, **19** |
| quantity | 0.38, 0.38 | 22, **2.1** | 0.58, 0.65 | 125, **20** |
| amount | 1.75, 1.75 | 38, **2.6** | 0.62, 0.58 | 131, **20** |
| timestamp in whole seconds | 4.51, **2.00** | 57, **10.5** | 0.65, 0.81 | 288, **19** |
| text of four values | 0.26, 0.25 | 295, **10** | 1.8, 1.3 | 620, **60** |
| free text | 7.19, 7.24 | 1,182, **134** | 22, 17 | 19,427, **746** |

They decode about equally, since they use the same two libraries. Vortex writes 5 to 30 times as
slowly, which every flush and load would pay. With a whole segment as one block it writes in 16 to
62 ns (422 for free text, which shrinks to 5.3 bytes), but a read by key would then fetch whole
columns. It also brings 167 crates.

## The design

- **A block stays encoded in the cache, and gives any row in constant or logarithmic time.** So
  there is no second cache of arrays for reads by key and short dashboards.
- **Differences and exceptions exist only on disk.** They are expanded to plain narrow integers when
  the block is read. That leaves three shapes for a scan to know. They are used only where they save
  a third.
- **FSST compresses 16 rows at a time.** One row by itself would need two lengths, its own and that
  of its codes. A block that has been expanded twice over is kept expanded while a quarter of the
  cache is free, since 17 ns a row would slow tables that fit in memory.
- **A descriptor lasts for one visit to a segment.** A table of open files would save one `open` for
  each 262,144 rows, but repair and deletion would have to reach into it.
- **A page of the key index is encoded as a block is,** column by column.
- **The filter has pages of 8 KiB.** If a segment holds at least a sixteenth of the keys that its
  distribution prefixes and zone maps allow, as with the lines of receipts, it lists only the
  prefixes. A key such as (customer, random id) keeps a filter of whole keys.

One wrong guess: the first paged filter found a key's prefix and divided by the page's size for each
probe, and a load of unsorted rows spent over a third longer on its search for duplicates. It now
remembers the last prefix, and shifts.

## Measured

`examples/measure.rs`, on one core: 2.7 million sale lines of eight columns.

| | Parquet | now |
| --- | --- | --- |
| bytes a sale line, with the key index | 13.4 | 5.8 |
| building the segments of a load; compacting them | 965 ms; 2.4 s | 831 ms; 2.0 s |
| a basket of 10 lookups and 20 writes | 115 µs | 115 µs |
| flushes and merges for 20 minutes of baskets | 1.6 s, 38 MB | 1.3 s, 19 MB |
| cached: a receipt; one store's week; one product's quarter | 16; 26; 180 µs | 18; 16; 122 µs |
| cached: two whole columns as arrays | 0.18 ms | 4.5 ms |
| not cached: a receipt | 663 µs | 220 µs |
| not cached: two whole columns as arrays | 25.9 ms | 7.7 ms |

Whole systems of two workers, on four cores of a busy machine, before scans computed on the narrow
values. The figures are the workers' processor time, in ms.

| | Parquet | now |
| --- | --- | --- |
| 30 million rows beyond the cache: sum; filter; group; text `=` | 363; 214; 679; 369 | 211; 67; 371; 153 |
| the same: `LIKE` | 959 | 1,161 |
| the same sum from a cold disk, by the clock | 559 | 168, and 385 in a busier run |
| `COPY` of 4 million page views, with its compaction | 21,930 | 17,640 |
| those, cached: a store's week; a row by key; `LIKE` | 0.49; 0.14; 154 | 0.47; 0.16; 161 |

**The costs.** A cached column that leaves the scan whole is no longer free, but takes about 0.8 ns
a value. Other programs cannot open a segment, so `understudy convert` writes one as Parquet.

## An independent review

It found no wrong value. It read the decoders' arithmetic and unsafe calls, but did not run them
with overflow checks. On real processes:

- 18 columns of extreme values, nulls, and empty and long texts came back whole after compaction and
  a restart. PyArrow read what `understudy convert` made of them.
- A directory of format 8 that came to hold both kinds of segment answered as PostgreSQL does, also
  with damaged and exchanged files in `derived/`, and after a worker was rebuilt.
- The four earlier cases of lost and damaged files pass once they look for `*.segment`. Their
  successors in `tests/system/lost_files.rs` lacked four things, which they now have: the sum of the
  keys, that no slice is on one disk, a read while the damaged worker is still up, and the loss of
  the fallback copy's files before a salvage.

FSST keeps bytes whole only because its training makes no symbol that ends in a zero. A test now
holds the library to that.
