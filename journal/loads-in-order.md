# How does a load in order stay in order?

## The problem

`COPY` of one large, sorted Parquet file slowed as the table grew. Its tasks read distant ranges of
the file at once, and the policy merged any four small segments of one size, which was one from each
task. Every segment then spanned most of the table. Zone maps ruled out nothing, full segments were
sorted together again and again, and each batch read the whole of a tablet index that the table
should never have needed. The tests missed it because their ordered loads had one writer.

## Choices

| option | outcome |
| --- | --- |
| Merge only segments with no full one between them | Not enough. When a load begins there is none, and wide segments never make one that is narrow. Reasoned. |
| Smaller tasks, so that the ranges lie close | It bounds the disorder, but rows are still mixed and then sorted again. Each reader of a text file also scans all that comes before its piece. Not built. |
| Merge segments that overlap, or neighbours that were written in ascending order | [Chosen](../crates/storage/src/maintenance/merging.rs). The newest segment of one writer is newer than the oldest of the next, which shows where a range ends. |

## What it gained

This is one run of each optimised build, with 60 million lines of `compare_scans.py` and two workers
of 1 GiB, on four cores. The machine's load average was 200 to 500, which inflates even processor
times, so only large differences mean anything.

| | before | after |
| --- | --- | --- |
| `COPY` of Parquet, seconds | 99 | 27 |
| its processor seconds, with the compaction that follows | 295 | 70 |
| the same for 8 million lines of CSV; with no key | 22; 21 | 13; 18 |
| deleting the oldest month, ms | 787 | 90 |

For the Parquet file DuckDB took 32 processor seconds, and ClickHouse 77, each with one copy and no
key. A row now takes 6.7 bytes in each copy, with its key index.

*After* has three more changes, which were not timed by themselves. Rows are sorted as
[words](../crates/storage/src/sorting.rs), the zone map of texts comes from their dictionary, and a
large batch that zone maps can place does without the tablet index. The profile is now flat: writing
segments takes 24%, and reading the file 13%.

## What is left

- **Random keys** must be checked against every segment, so such a load still slows as the table
  grows. Four files of 8 million took 10, 17, 19 and 21 processor seconds. Over a third of that went
  on Bloom filters. [A patch](unmerged-trials.md) hashes each key once for all of them, and tests it
  without a branch. That has not been timed in an optimised build. A development build gained
  nothing on one file.
- **Many workers.** A batch of under 2,048 rows for a slice joins the slice's run, where the
  writers' ranges are mixed before any merge. That was not measured.
- **The deep day is not held.** An eighth of it, on two workers of 256 MiB, timed out at 40 queries
  a second on that overloaded machine, before these changes. No answer was wrong, and the final
  tables matched. The workers peaked at 266 and 271 MiB resident, with the program's own pages.
  Weighted by the mix, its reports and ad hoc queries divide the processor like this:

| query | share | cause |
| --- | --- | --- |
| aisles | 44% | The join spills. It cuts each batch into 64, and then writes, reads and joins 128 rows at a time. |
| categories | 18% | Three passes of scattered additions, over 20,000 groups. |
| all history | 14% | It groups by product and day below the join, by hashing. |
| distinct counts | 13% | A hash set for each group. |

In several of them the C library's allocator, which small workers use, takes about a tenth.
