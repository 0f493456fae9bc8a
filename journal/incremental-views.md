# How is a summary never stale?

The cache of partial aggregates is named by a query's plan and values. So a report over another
period reads every row again, and so does any report after a restart.

## Options

Both were tried in an earlier prototype, which was not kept. These figures are from that.

| where the groups are kept | cost to the feed | a query visits |
| --- | --- | --- |
| in a table, by additions in the writing transaction | about 2 times | one worker |
| **with each segment** | 1.07 times | every worker |

The second also equals its query by construction. That prototype gained 0.9 to 23 times. It used a
view even where the table was quicker, and left a dropped view's files behind.

## The design

A scan may give one row for a whole group. That row has real values in the columns that the keys
come from, and the group's totals in extra columns, which are null in a stored row. So the query
keeps its own filters and joins, and only its aggregate changes. Whatever knows nothing of views,
such as a glance or the table cache, reads the rows and is right.

- Readers make the groups, so the code that writes, flushes and replicates has not changed.
- A file says which rows its groups are of. Other readers add or retract the difference, as they do
  with a cached aggregate.
- The planner wants eight rows for each group, and a worker checks that for each segment. The
  threshold is reasoned, and was not measured.
- A view has a table id with no rows. Its files are named by it, and go once that id is dropped.

## Figures

These are from a development build on a busy machine, with three workers, and 50 stores that each
sell 1,000 lines a day. The query sums by region, with another first date each time.

| | from the rows | with a view by day and store |
| --- | --- | --- |
| rows read, of 1.5 million | 1,350,001 | 8,401 |
| processor time of all nodes, over 36.5 million rows, in three series of 20 | 225, 237, 246 ms | 18, 28, 25 ms |

The answers were equal. That is 8 to 13 times, where the goal was 50. A group has about 160 rows in
a slice, which bounds the gain. The rest was not profiled, and includes planning each text afresh.
A release build, the wide and deep days, and the cost to the feed were not measured.

## Left out

Only the copy that is read has groups, so the first query after a failover makes them again. `AS OF`
reads rows. The simulator has no query engine, and so does not compare views with their queries.
