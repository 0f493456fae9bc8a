# TPC-DS and TPC-H, with DuckDB as the reference

**The problem.** The fuzzer's statements are short and its tables tiny. The standard queries have
the deep joins, rollups and shared `WITH` queries that analysts write, but answers are published
only for scale factor 1, which is too slow to load in every run of the tests.

**The choice.** DuckDB computes the answers at any scale in moments, and its TPC-DS extension
supplies the data and the texts, so neither is kept here. With integer division and PostgreSQL's
order of nulls switched on, its answers can be compared row by row, in order. Only what it computes
in floating point gets a tolerance. TPC-H comes from the `tpchgen` crate instead, so that
`understudy bench tpch` needs no Python.

**What it showed.** All 99 and all 22 were right at their first run. At scale factor 0.1, which the
tests use, 18 of the TPC-DS queries give no rows; at 1 only one does, so that was run once as well,
on two clusters: healthy and with a worker down in each on tables without keys, and healthy with
keys and `char(n)` columns. The last differed in query 84, whose text calls `concat` on padded
names. PostgreSQL keeps the padding too.

**Measuring without a result cache.** Partial aggregates and small broadcast tables are cached
between queries, which would make a repeated query look far cheaper than it is.
`forbid_result_reuse` turns both off, and the bench sets it. Decoded columns stay cached, as
DuckDB's blocks do.

These figures are from before [runtime filters](runtime-filters.md), and are only a rough guide. At
scale factor 1, with 8 workers of a development build on a 32-core machine that was overloaded by
other work, the geometric mean was 62 ms against DuckDB's 40 ms. Two queries took 9 times as long.
Q1 (279 ms) took 78 to 162 ms a minute later, nearly all in summing decimals and finding groups. Q17
(236 ms) averages the lines of all 200,000 parts and shuffles 3 million partial results, to use 204
of them.
