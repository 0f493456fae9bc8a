# Exact percentiles in bounded memory

**The problem.** A percentile or a mode was computed from a sorted array of the whole group, at one
node. With 512 MiB a node, the median of 3 million rows got `53200`. With more memory it took half a
minute, and a few at once were the attack that [hurt the dashboards most](hostile-user.md).

## Options

Only the last was built.

1. *Rewrite it as a window* over the distinct values and their counts. Every step can spill, but
   without `GROUP BY` all distinct values pass through one sort at the gateway. The query's other
   aggregates need a second scan and a join, and a median of 25 rows pays for that plan too.
2. *Sort within the aggregate, and spill,* as PostgreSQL does. A task's state is one value in one
   row, so it cannot be streamed, and one node would still see every value.
3. *Bracket the answer from a random sample.* The bracket sometimes misses, and then the query must
   run again.
4. *Keep a histogram as the state, and add a first pass only for large groups.* Chosen.

The state is a sorted list of distinct values with their counts, which each task builds for its own
rows. For prices and quantities that is the whole solution.

Where the planner expects more than 100,000 distinct values in a group, a first pass builds the same
histogram with at most 8,192 buckets. It merges neighbouring values that begin with the same bits,
and uses as many bits as the limit allows. So it adapts to a narrow range, such as a week of
timestamps, and does not depend on the order of the rows. The bucket that holds the wanted rank
certainly bounds the answer. A join hands those bounds to the original aggregate, which keeps the
values within them and only counts the others.

For a mode, the first pass is an ordinary count of each distinct value, which shuffles and spills,
and the bounds are the commonest value itself.

`approx_percentile` is the first pass alone. We preferred that to DataFusion's t-digest because it
was already there, takes any type, and gives the same answer on every run.

## Measured

Each query ran once, over 3 million rows, with 8 workers of 512 MiB and development builds. The
machine was overloaded by other work, so the first column also gives, in brackets, an earlier run in
a quieter minute. All answers equal PostgreSQL's.

| milliseconds | after | before | PostgreSQL 15 |
| --- | --- | --- | --- |
| median of distinct floats | 167 (31) | `53200` | 861 |
| median of 9,973 prices | 238 (46) | `53200` | 1,105 |
| three percentiles of distinct texts | 5,746 (743) | `53200` | 2,032 |
| mode of distinct texts | 1,850 (289) | `53200` | 1,309 |
| median and mode in 7 groups, over a join | 675 (154) | over 20,000 | 2,000 |
| medians of 600,000 groups | 1,394 (512) | `53200` | 1,640 |

A test takes all three aggregates of 4 million values with 64 MiB a node.

## What remains

- The second pass keeps about a 4,096th of the values if they are spread evenly. Thousands of
  scattered outliers around a dense cluster would leave the cluster in one bucket. That is counted
  memory, and ends in `53200`.
- Two passes need an input that gives the same rows twice, and the planner trusts only scans,
  filters and joins. Over anything else, and with grouping sets, a group's distinct values had to
  fit, until [those got their passes too](bugs/aggregates-miss-their-extra-pass.md).
- Intervals, and fractions that depend on the group, still use the sorted array.
- Each fraction of an array has a histogram of its own.

## A scalar subquery as a scan's condition

`WHERE sold_on = (SELECT max(sold_on) ..)` read the whole table. The subquery is a join with one
row, and its key should have become a condition on the scan. But the aggregate above had been moved
below the join and marked as cached for each segment, and no condition may pass that mark.
Inequalities were never tried at all. The tests missed it because they looked at answers only.

The gateway now computes a join's one-row side before it plans the other, and turns each comparison
into a condition. Of eight spellings, two skipped data before and seven do now. The eighth compares
a date with a timestamp that has a time zone.
