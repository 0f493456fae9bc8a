# Reading less, and computing on blocks as they are stored

## The problem

Beside DuckDB and ClickHouse, a full scan took 3 to 11 times as long as the faster peer's, and "the
latest ten rows" 194 times, or 866 on a larger table. A new segment format alone could not cure
that. Even with every column decoded in memory a sum took 2.7 times the peers' time, because it
added 128-bit decimals one by one, and a top-N decoded every column of every row.

Two costs also grew through the day. One deleted row made a segment's cached aggregate worthless,
and one product's sales today were found by testing all of today's rows.

[The design note](../docs/design/scans.md) describes what was built.

## What it gained

The figures are milliseconds of processor time, on four cores of a machine that others kept
overloaded. Waits there varied too much to trust. They come from
[`scripts/compare_scans.py`](../scripts/compare_scans.py), with two workers of 128 MiB and every
answer checked. *Before* had Parquet segments too, so the first two columns show the format and this
work together. The ratios are to the peer that used less, for other random data.

| | before, 24 million rows | after | ratio, 60 million: warm | cold |
| --- | --- | --- | --- | --- |
| sum | 254 | 28 | 0.80 | 1.16 |
| filter on one product | 164 | 48 | 0.63 | 1.19 |
| group by store | 699 | 170 | 0.65 | 0.72 |
| text `=` | 273 | 77 | 0.62 | 0.56 |
| text `LIKE` | 1,456 | 284 | 2.54 | 1.53 |
| join to 1,000 rows | 592 | 168 | 0.40 | 0.41 |
| one store's year | 119 | 19 | 0.82 | 1.01 |
| rows by another column | 213 | 42 | 0.92 | 0.89 |
| top 10 by amount | 1,672 | 17 | 0.03 | 0.08 |
| latest 10 | 2,811 | 16 | 1.13 | 2.48 |
| `min` and `max` | 130 | 7 | 1.10 | 3.11 |

**The goal of half the faster peer's wait was missed.** For the first six, the geometric mean of the
ratios of waits was 4.26 before. At 60 million rows it was 1.01 warm and 1.49 cold, where each
worker stored 3.7 times its memory. Ten times was not measured. What remains goes on:

- bringing bytes from memory or the page cache, which is a third of a sum or a filter;
- about 4 µs for each block, in the cache's lookup, small allocations and the operators;
- for `LIKE`, expanding and matching a dictionary in each block of 8,192 rows. One dictionary for a
  whole segment would remove most of that.

| 6 million rows of one day, processor ms | before | after |
| --- | --- | --- |
| a sum by store, the first time | 375 | 82 |
| the same, cached | 4.1 | 4.3 |
| the same, after 399 scattered deletions | 130 to 161 | 8 to 12 |
| one product's sales, the first few times | 24 | 17 |
| the same for other products, once there are adaptive indexes | 18 | 2.8 |

TPC-H's Q1 was thought to have become a quarter slower since `c70c74a5`. That did not repeat: on the
same files it took 264 ms of processor time then and 268 just before this work, with like profiles.

### Later changes

- **In [a patch that is not merged](unmerged-trials.md), a segment's blocks share a dictionary,**
  whose values a filter then tests once. A test of runs visits only those at which its answer
  changes, and a runtime filter passes a whole block if it holds every number in the block's range.
  These were timed only in development builds, with other changes. On 6 million rows `LIKE` fell
  from 279 ms of processor time to 38, but a plain sum fell from 72 to 16, so the gain is not known.
- **The kernel no longer reads ahead** of a scan. A cold sum read 96 MiB instead of 108, and took no
  less time that could be measured. Cold scans were bound by the processor on that machine.

With only the second, and the machine overloaded, the warm mean was 0.93 and `LIKE` was 3.8.

## Choices

| question | chosen | instead of, and why |
| --- | --- | --- |
| Where is it decided? | On the worker, by the operator that reads the scan, as it starts | A new node in the shipped plan. Plan reuse, the cache's fingerprints and `EXPLAIN` would all have had to know of it. |
| What is a function of a dictionary shown? | Only the values of rows that remain | The whole dictionary, and the rows again after an error. That saves a pass, but a value that a filter had dropped could still exhaust the statement's memory. |
| How are groups found? | A slot or a block's code gives the group's number | Totals indexed by the key itself, as before. That saves a lookup a row, but serves only one integer key, and no accumulator of DataFusion's. |
| When does a top-N fetch its other columns? | As a row enters the best N | At the very end. With segments read best first, at most about N of them are opened unless keys tie, so little would be saved. Reasoned. |
| How does a cached state follow deletions? | Subtract them, if the states themselves prove the result | Hidden counts beside every sum, which all queries would pay for. Entries for each block, of which 399 scattered deletions would spoil a third. Reasoned. |
| When does a selective scan get threads? | When its measured pace says that it is long | By an estimate. A dashboard that was wrongly thought long would wait in the slower pool. |

## What failed

- **Unpacking was waiting for memory.** FastLanes reads a vector's words in strides. It took 19 ms
  of a sum's 36, for 24 million rows. Touching the block's lines in order first made that 13 of 29.
- **Gathering instructions** were no quicker than plain loads for testing dictionary codes: 27 ms
  against 25.
- **A running total**, from which each run's sum is a difference, took 41 ms for two columns in runs
  of 16 rows. Adding a fixed window for each run took 55 when it was written with a condition, which
  the compiler turned back into branches. It now takes its mask from a table. That came after the
  figures above, and took the grouping of 60 million rows from 308 ms to 246, a ratio of 0.48. The
  same run gave 0.90 for the sum, 0.85 for the filter, and 1.02 for the mean of the waits.
- **Windows of 512 KiB** were mapped afresh by the C library for each read, on small workers. With
  that and the churning of a full cache, a filter took 107 ms of processor time, and now about 50.
- **An adaptive index for every segment** cost a fifth of a search of all history whose indexes
  could not stay in the cache. A scan now builds them only for as many rows as can.
- **An accumulator that was given only the rows that pass its `FILTER`** took the other groups to
  have a value too, and `max` gave the least decimal. The random test beside PostgreSQL found it.

## Review

An independent review compared some thousands of random aggregates and top-Ns with PostgreSQL, over
25 columns of most types, with outer joins, ties, a security barrier, added columns, deletions,
additions, earlier snapshots, compiled and prepared plans, and segments written by `c70c74a5`. It
also repeated cached totals beside two writers. It found no wrong answer, and
[one false error](bugs/filter-empties-a-block.md). It did not try faults.
