# How does one store's query avoid visiting every worker?

**The problem.** Sales are distributed by store and receipt, which spreads even the busiest store
evenly. But a dashboard of one store must then ask every worker, and its cost grows with the system.
Distributing by store alone cures that, and puts the busiest store, with 13% of the sales, on one
worker.

## The choice

`DISTRIBUTED BY (store_id, receipt_id) OVER 4 WORKERS PER (store_id)` hashes twice. The store picks
four slices, and the whole key picks one of those. A row still has exactly one slice, so nothing
below the choice of slices changed: not replication, nor locks, nor storage. With no `PER`, the
table's id picks the slices, and the same code gives a narrow table.

What remained to decide was which four slices.

1. **Four independent hashes of the store.** Two of them can land on one worker or one machine.
2. **Four evenly spaced buckets.** Clusters [share their machines](cluster-size.md) in a regular
   pattern, so at some sizes all four land on the same machine.
3. **One slice in each of four clusters.** This was built, in `4b8d381`.
4. **Four slices of one cluster.** The store hashes to a *home slice*, and both of that slice's
   workers are stepped round the cluster. Each member is then the primary of one slice and the
   fallback of another. The members of a cluster are on different machines already. A spread that is
   wider than the cluster goes on in the next one.

The first two were rejected by that reasoning. The last two were compared with `bench cost` in a
debug build, and the figures are processor milliseconds at 16 and at 128 workers.

| | a store's week | a basket | an upload |
| --- | --- | --- | --- |
| four workers of one cluster | 5.5, 5.5 | 8.3, 15.8 | 17.6, 35.4 |
| workers of four clusters | 6.3, 6.6 | 13.1, 19.2 | 22.9, 38.7 |

The machine was busy, so a difference of a fifth means little. But one cluster is also what the
counts favour: a store's writes reach four workers, primaries and fallbacks together, and not eight.
A store is also refused only when its own cluster has lost two workers, and not when any of four
has. Several clusters do spread the load a little better in a small system, as the computed skew
shows below. We kept one cluster.

## What it costs

These are processor milliseconds for each request, in a release build, with a million sale lines of
1,000 stores. All the workers shared one machine, whose load average was over 250, so waits meant
nothing. Eight clients of `pgbench` sent prepared queries for 4 s, and `ALTER TABLE` changed the
layout between the rows. The skew is that of `understudy.table_skew`.

| workers for each store | a store's week, on 16 and 512 workers | the chain's day | skew |
| --- | --- | --- | --- |
| 1, as if distributed by store | 0.96, 1.57 | 3.8, 127 | 2.7, 68 |
| 4 | 1.48, 2.93 | 3.7, 129 | 1.3, 17.6 |
| 16 | 2.39, 6.08 | 3.1, 114 | 1.0, 5.2 |
| all, as in the standard schema | 2.73, 140 | 2.9, 111 | 1.0, 1.2 |

`bench cost --stores 1000 --products 1000 --sizes 16,512` sends one request at a time, so more of
the idle workers' time is counted against each.

| | standard, on 16 and 512 workers | with `--workers-per-store 4` |
| --- | --- | --- |
| a stock row by its key | 0.47, 1.19 | 0.33, 1.39 |
| a store's day | 5.9, 306 | 2.5, 6.3 |
| a store's week | 5.5, 133 | 3.0, 5.4 |
| a product's day, in the whole chain | 4.3, 135 | 3.6, 131 |
| a basket | 8.5, 66 | 6.0, 15.9 |
| an upload | 33, 687 | 12.2, 30 |

The aim was that one store's dashboard cost at most twice as much on 512 workers as on 16. The week
just meets it, at 1.8 and 1.98 times, and the day misses it, at 2.5 times. The query visits four
workers at either size. A read of one row grows by as much or more, so the rest is probably the idle
work and the cold caches of 512 processes on 32 cores, but we did not separate those. Queries of the
whole chain gain nothing.

## Skew

These are the fullest worker's share divided by the mean. They were computed with the system's hash
and placement. They differ from those measured above because chance decides which busy stores meet.
Sales follow Zipf's law, so the first three rows also give the
skew of the feed's load and of the load of one store's dashboards.

| | n = 1 | 4 | 4, of four clusters | 8 | 16 | 64 |
| --- | --- | --- | --- | --- | --- | --- |
| sales of 1,000 stores on 16 workers | 4.3 | 1.7 | 1.5 | 1.3 | 1.0 | 1.0 |
| on 128 | 18.5 | 7.7 | 5.3 | 4.3 | 2.5 | 1.3 |
| on 512 | 69 | 18.5 | 19.1 | 9.5 | 7.7 | 2.5 |
| sales of 4,000 stores on 3,200 | 362 | 91 | 92 | 46 | 24.5 | 6.9 |
| 1,000 equal stores on 128 | 2.0 | 1.3 | | 1.2 | 1.1 | 1.0 |
| 4,000 equal stores on 3,200 | 5.6 | 2.6 | | 2.1 | 1.7 | 1.3 |

**This is the price, and it is high.** A query of the whole chain waits for the fullest worker, and
that worker's disk fills first. Four workers suit a system of some tens of workers, or stores of
similar size. A chain whose busiest store really had a ninth of the sales would need n = 64 or more
on 3,200 workers. That is still a fiftieth of the system. A width for each value would fit better,
but would need a directory of the large values, and a way to move their rows as they grow.

## Adding clusters later

Nothing adds clusters yet, but the placement leaves room. A store's slices follow from its home
slice, and a slice is a range of buckets. A new cluster would take over some of those ranges, as it
would for a table that is hashed in one level. A store whose home moves then moves whole, from one
cluster to the new one, and no hash changes. Only a spread that is wider than a cluster depends on
the order of the clusters, and only the clusters just before the new one would be affected.

## What else had to know

- **Co-location.** Two tables with equal distribution keys no longer need share slices. The planner
  now carries the way of hashing with every key, and a shuffle can hash in two levels.
- **Statistics** were extrapolated from a few workers, which might hold nothing of such a table.
  Rows are now counted on up to 64 clusters, and sampled on the two fullest workers.
- **Whether a scan is large** was judged by its rows divided by all the workers, and is now judged
  by those that it visits. The work of joins and sorts is still divided by all of them, so on a
  large system a heavy join within one store is admitted as if it were light.

The differential fuzzer creates such tables, and 6,030 of its statements showed no difference.

A table is never made narrow automatically. It is empty when it is created, and widening it later
would be a rewrite that nobody had asked for.
