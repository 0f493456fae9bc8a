# How are large groupings and grouping sets computed?

DataFusion's aggregate hashed every row for every grouping set, and a cube of long keys got `53200`.
The top rows of each partition were found by shuffling and sorting all of them.

- **One table of keys.** Keys become 64-bit words, and a slot has a hash and a group's number. It
  serves groupings, `DISTINCT` lists, the ranks of sorted texts and the top of each partition.
- **Levels.** Grouping sets group the rows once, and each set merges the groups of a finer one.
- **Spilling by hash** needs no memory for merging runs.
- **The top of each.** A task keeps its best rows, and drops any that is worse than the last.
- **Uniform numerics.** A batch of plain `numeric` with one scale is computed in 64 bits.
- **Parts.** A function of one column is computed once for each value even within a larger
  expression.
- **One pass** finds the groups of a regular expression that never has a choice of ways.

These are milliseconds of processor time over the tables of `compare_analysts.py --millions 4`, on
four cores, the least of two to ten runs. The machine was badly overloaded, and one build's times
differed by up to two times, so only the large changes mean anything. "Before" is `74868e0f`, which
also lacks [the batch kernels](batch-kernels.md). No change was measured by itself.

| query | change | before | after | faster peer |
| --- | --- | --- | --- | --- |
| cube | levels | 751 | 99 | 105 |
| rollup | levels | 318 | 134 | 258 |
| top of each | the top of each | 1,994 | 84 | 1,479 |
| margin | uniform numerics, batch kernels | 658 | 163 | 78 |
| comparison | the same | 585 | 202 | 41 |
| like | parts | 141 | 95 | 160 |
| replace | one pass | 1,270 | 1,148 | 160 |
| nearly unique | table of keys | 568 | 504 | 520 |
| long texts | table of keys | 804 | 675 | 394 |
| `string_agg(DISTINCT agent)` by country | table of keys | 243 | 201 | 67 |
| by four labels, after two joins | table of keys | 669 | 1,011 | 660 |

Over 88 queries, which leave out the families of joins and subqueries, the geometric mean against
the faster peer went from 2.5 to 1.8. TPC-DS at scale 1 went from 1.43 to 1.11 times DuckDB's.

## What did not gain

- **The table of keys is hardly quicker than DataFusion's.** One miss of the cache for each row
  would be about 10 ns with misses overlapped, and a whole query takes over 100. Most of a profile
  is in probing and in comparing keys. Four texts as keys seem slower than before: each word is in a
  column of its own, so a row may miss eight times. A group's words should lie together.
- **Functions that gather values stay with DataFusion.** With them, our grouping answered a rollup
  of five million elements that is otherwise refused, but its peak memory was not established.
- Regular expressions and the division of numerics still take 7 to 13 times the peer's time.
