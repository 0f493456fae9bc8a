# Aggregates and keys copied one long value until both copies died

**How it showed.** `SELECT id, max(repeat('x', 3000000)) FROM t GROUP BY id` killed a worker, and
then its peer. So did a `CUBE` beside a text of 3 MB, hundreds of aggregates of that text, and
hundreds of expressions of it in `PARTITION BY` or `DISTINCT ON`.

**Cause.** A text was taken to cost only a view however often it is repeated. But each aggregate of
each grouping set keeps a copy, as does each key, and DataFusion makes them all in one step.

**Fix.** The values that an aggregate or a sort will keep are measured first, if it has more than
four grouping sets, mentions a long column more than four times, or has a long constant. The batch
is cut to fit, and a single row that has no room gets `53200`. The function that encodes several
keys as one asks for its memory.

**What failed.** Reckoning from the columns that an expression names missed `upper(long)`, or else
refused `left(long, 3)`.

**Test.** `a_long_value_that_many_aggregates_or_keys_would_keep_is_refused`.

**Cost.** In those queries, an expression that gives such a value is computed twice, or three times
if the batch is cut.

## Volatile values

They were not measured, since they cannot be computed twice, and 200 aggregates of one took a node
to three times its setting. In the queries that are measured, a long volatile argument is now
computed beforehand, for a few rows at a time, and reaches its aggregate as a column. The tests are
`a_volatile_long_value_that_many_aggregates_would_keep_is_refused` and the end of `volatile.slt`.

At first the number of rows was judged by their own size. Eight aggregates of values that were
hundreds of times as long as their rows then got `53200`, where they had fitted. Now a batch begins
with one row, and each part is sized by the values of the one before it. The test is
`volatile_values_far_longer_than_their_rows_are_computed_a_few_at_a_time`.

## Large arrays

Grouping by arrays of a megabyte, sorting by them, or counting distinct ones took a node to between
1.4 and 2.8 times its setting. Arrays are compared in Arrow's row format, which takes up to ten
times their size while it is being made, and a whole batch was encoded in one step. `||` of arrays
made a list of 16 bytes for each element of its batch.

Our own code now [encodes](../../crates/functions/src/row_format.rs) a few megabytes at a
time, and asks for them first. A grouping by arrays has its keys measured in the same way, and its
batches sized by bytes. `||` copies ranges. The test is
`large_arrays_are_compared_a_few_at_a_time`.

**Cost.** A grouping by arrays judges their size by its first batch. If those are large it keeps to
small batches, and if it spills it is slow: 200 distinct arrays of 2 MB took 47 s on busy workers of
256 MiB, where they had got `53200`.
