# Segments: Parquet columns, our own directory, a sorted key index

Parquet has since given way to [other encodings](segment-encodings.md). The rest stands.

**The problem.** One file must serve a scan of two years, one store's week, one receipt in a table
ordered by date, and the check that each of 25,000 new keys a second is new. Nothing kept in memory
may grow with each row.

**Columns are Parquet, but we never read its footer.** Parquet gives us encodings that we need not
write, and files that other tools can open. Its footer describes every column of every row group,
and would have to be parsed and cached for each segment. So a directory of our own, placed before
the footer, gives each column chunk's place, checksum and zone map (its least and greatest values),
and a chunk is decoded from its own bytes. All that knows Parquet is `segment/parquet.rs`. We have
not measured another format.

**The key index is sorted, not hashed.** A hash index must read the key columns to confirm a match,
cannot be searched by prefix, and does not compress. Ours stores each key as its difference from the
one before, with the distribution columns first, so a search by prefix finds all the lines of a
receipt as easily as one line. In front of it are the segment's range of keys, in memory, and a
Bloom filter of 16 bits a key. An eight-column sale line takes 13.4 bytes on disk, index and filter
included.

**Measured** with `examples/measure.rs`: one thread, 2,724,000 sale lines and 416,000 stock rows, on
a shared 32-core machine. The chosen design is the median of three runs, and each alternative is a
single run. "Uncached" empties our cache but not the kernel's.

| rows in a block | 2,048 | **8,192** | 65,536 |
| --- | --- | --- | --- |
| one store's week | 27 µs | 18 µs | 14 µs |
| one product's quarter | 193 µs | 108 µs | 86 µs |
| a receipt | 10 µs | 7.9 µs | 7.5 µs |
| a receipt, uncached | 0.37 ms | 0.36 ms | 2.2 ms |
| two whole columns, uncached | 24 ms | 14 ms | 16 ms |

Larger blocks gain little for scans, and cost a cold point read six times as much.

| | with the key filter | without |
| --- | --- | --- |
| duplicate check for a load of 2,100,000 unsorted rows | 0.34 s | 3 s |
| look up a stock row | 3.6 µs | 5.7 µs |
| look up a key greater than all others | 0.6 µs | 0.6 µs |

Testing 64 values into bytes and then packing them lets the compiler use vector registers. With
Arrow's `collect_bool` instead, one product's quarter took 291 µs.

**Building and ordering.** Sorting and writing runs at 2.7 million sale lines a second. The load
above arrived in no order, as 32 overlapping batches; seven compaction jobs in 1.9 s left nine
segments, and wrote 1.9 times the bytes of the load. Compaction jobs work in memory on about four
segments, instead of merging any number as streams. That keeps flush, compaction and bulk load on
one code path, but a table of n overlapping segments needs several passes, growing with log n, to
come into order.
