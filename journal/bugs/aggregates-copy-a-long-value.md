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

**Not done.** Volatile values are not measured. Grouping by arrays of megabytes can still take a
node to 1.8 times its setting.

**Test.** `a_long_value_that_many_aggregates_or_keys_would_keep_is_refused`.

**Cost.** In those queries, an expression that gives such a value is computed twice, or three times
if the batch is cut.
