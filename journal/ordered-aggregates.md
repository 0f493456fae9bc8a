# How are ordered and distinct aggregates gathered?

`array_agg`, `string_agg` and `json_agg` with `ORDER BY` or `DISTINCT` had an accumulator of boxed
values for each group. Now the rows of all groups are kept in columns, each with its group's number,
and are sorted when their group is emitted. Repeats are dropped whenever the rows have doubled.

Seconds for `string_agg` of 300,000 rows on four workers of 128 MiB, on three cores of a busy
machine, the best of up to three runs. Only the later build had overflow checks and assertions.

| clause | texts | groups | before | after |
| --- | --- | --- | --- | --- |
| `ORDER BY` a number | unique, 32 bytes | 100,000 | 17.2 | 0.44 |
| `ORDER BY` the text | the same | 1,000 | 2.3 | 0.46 |
| `DISTINCT` | the same | 20,000 | 6.3 | 1.3 |
| `DISTINCT` | the same | 1 | 0.82 | 1.2 |
| `DISTINCT` | 1,000 of up to 300 bytes | 7 | 0.26 | 1.0 |

**Cost.** `DISTINCT` in few groups is slower. The likely cause, not yet profiled, is that each row
is copied and encoded before it is found to be a repeat.

An independent review compared about 900 random queries with PostgreSQL, with repeated and constant
keys, several orders at once, sorted input, `FILTER` and `ROLLUP`. No answer differed. On workers of
128 MiB, two lists of 1.5 million values now fit that `c70c74a5` refused. Four lists of 375,000 that
are ordered by texts get `53200`, as they did then.
