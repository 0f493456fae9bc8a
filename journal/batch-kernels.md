# How are windows, sorts and exact arithmetic computed?

Among [analysts' queries](../scripts/analysts.sql), windows, deep sorts, plain `numeric`, JSON and
time zones took up to 18 times as long as the faster of DuckDB and ClickHouse.

- **Windows.** DataFusion boxes each value and keeps a state for each partition. Our operator
  numbers the sorted rows, and answers a batch once the frames of its last row are complete.
  DataFusion's is left with `EXCLUDE`, `array_agg` and its like, and ranges of floats or months.
- **Sorts.** Keys are packed into 64-bit words, with texts as their ranks, and sorted as integers.
  Rows that are wide, or that do not fit in memory, go to DataFusion's sort, which spills.
- **Plain `numeric`.** Just above a scan, an expression is computed a batch at a time, with nothing
  encoded between its steps. Each value keeps its own scale, since a column often has several.
- **`CASE`** and `coalesce` of exact numbers compute every branch in 64 bits, if none can overflow.
- **JSON** is scanned for its quotes and brackets. Each lookup used to build a map.
- **A time zone's** name is looked up once for a batch, and its offsets are listed up to 2100.

These are milliseconds of processor time from `compare_analysts.py --millions 4`, on four cores of a
busy machine, the median of three runs. The ratio is of the wait to the faster peer's. Each build
was timed once, and queries that no change reaches moved by up to two fifths. The changes were
measured together, so each row names those that it reaches.

| query | change | before | after | ratio before | ratio after |
| --- | --- | --- | --- | --- | --- |
| running sum | window, sort | 4,920 | 560 | 4.9 | 0.7 |
| moving mean | window, sort | 2,230 | 583 | 8.5 | 2.1 |
| share of a receipt | window, sort | 998 | 235 | 3.9 | 0.8 |
| `ntile` of the whole table | window, sort | 678 | 197 | 5.7 | 1.9 |
| above the mean | window, sort | 543 | 554 | 7.6 | 8.4 |
| deep page | sort | 3,182 | 459 | 13.2 | 1.5 |
| margin | `numeric` | 987 | 421 | 11.5 | 4.9 |
| comparison | `numeric` | 791 | 540 | 18.3 | 11.2 |
| ratio of each row | `numeric` | 945 | 904 | 14.8 | 9.5 |
| pivot | `CASE` | 423 | 293 | 4.0 | 2.4 |
| JSON field | JSON | 2,045 | 424 | 4.6 | 0.9 |
| JSON elements | JSON, borrowed texts | 3,448 | 594 | 7.5 | 2.0 |
| zones | time zone | 901 | 169 | 11.4 | 3.8 |
| all 84, geometric mean | | | | 2.37 | 1.74 |

## What did not gain

None of these causes has been confirmed by a profile.

- Division of numerics costs what it did. Each row needs PostgreSQL's choice of scale and a division
  of 128 bits, where DuckDB divides floats. Adding fixed scales takes about a nanosecond a row, and
  the margin still takes 100.
- An aggregate over a few whole partitions still sorts its rows, which a hash table would spare.
- Large groupings, and the groups of regular expressions, were not changed.
