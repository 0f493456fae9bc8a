# How is a summary never stale?

The cache of partial aggregates is named by a query's plan and values. So a report over another
period reads every row again, and so does any report after a restart.

[Rollups](rollups.md) have since replaced the files and the bundles that this describes.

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

## Bundles

With groups for single segments, a development build gained 8 to 13 times on a report by region. A
store has a group in nearly every segment, so the work still grew with the table. A worker now
merges the groups of neighbouring segments into bundles, without the keys that the query does not
use.

The first version had no defence against a small cache. On workers of 256 MiB, one store's days took
695 ms, where the rows took 106, and the profile showed every query merging again. These changes
were measured only together:

- A bundle that does not last is tried again after twice as many queries.
- No bundle is made for groups that lie in one segment anyway, such as a day's for one store.
- A segment's groups stay out of the cache if they are large and a file has them.
- The cache has four shards, so that a large entry fits one.
- A cached aggregate uses bundles too.

## Figures

These are from `scripts/compare_summaries.py`, after `bench day --summaries`, with an optimised
build on three cores of a saturated machine. Each is one series, in processor ms of all nodes, with
no cached aggregates. Idle work is included, which understates the larger gains. All answers were
equal.

*Deep* is 180 million lines and 1,000 stores on three workers of 256 MiB, with 8 runs after 8 to
warm up. *Wide* is 9.4 million lines and 20,000 stores on 12 workers, with 5 after 5. So a worker
has about as many rows as on the day of that name.

| report | deep: rows | views | gain | wide: rows | views | gain |
| --- | --- | --- | --- | --- | --- | --- |
| regions, today | 13 | 12 | 1.1 | 58 | 61 | 0.9 |
| regions, since a day | 644 | 33 | 20 | 243 | 503 | 0.5 |
| months, since a day | 599 | 32 | 19 | 69 | 58 | 1.2 |
| categories, since a day | 2,081 | 3,418 | 0.6 | 642 | 555 | 1.2 |
| regions, ever | 822 | 25 | 33 | 233 | 86 | 2.7 |
| categories, ever | 2,925 | 59 | 49.6 | 586 | 595 | 1.0 |
| years and regions | 6,594 | 704 | 9.4 | 841 | 903 | 0.9 |
| one store's days | 153 | 175 | 0.9 | 28 | 22 | 1.3 |

Two later rules are meant for the two clear losses. Their causes are reasoned, and **neither rule
has been measured**. Scans of a period make bundles only if 64 would fit the cache. And the planner
passes over a view if half the rows are in segments that the period cuts.

On the wide system, an `INSERT` of ten lines cost 7.4 to 8.0 ms with the three views, and 6.9 to 8.3
without, in three series of 300 each. The batch was not measured. It runs no code of the views.

The goal of 50 times is missed. A query still visits every worker, and today's dashboard shows what
that costs: 12 ms and 60 ms here. That bounds the report by region at about 55 times on the deep
system, and 4 on the wide. Only groups kept by the writers can do better, and that design is not
built, since it doubles the cost of a sale.

## Left out

Only the copy that is read has groups, so the first query after a failover makes them again. `AS OF`
reads rows. The simulator has no query engine, so it checks only the files and the correction for
other rows, with whole rows as groups.
