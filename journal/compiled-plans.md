# How is a reused plan run?

## The problem

A [reused plan](reusing-plans.md) was not planned again, but its operators were copied, rewritten by
seven passes, started and dropped for each run. For a store's week by category, that was about half
of the engine's time at the gateway. A worker that ran a cached aggregate and a join spent about a
tenth of the task on rows. The gateway also encoded the fragment twice for each run, and each worker
decoded and hashed the small table again.

## The options

| option | for | against |
| --- | --- | --- |
| Keep the rewritten operators, and only reset them | No new code that computes | It saves the rewriting, which is a third of the overhead. Streams, metrics and reservations remain. |
| A second executor for whole short queries, with its own messages | Nothing is built for a run | It would repeat pushback, hedging, retries, admission and the caches. A query that proved long would have to start again. |
| **Compile groups of operators into nodes of the same plan** | All of that machinery stays as it is. A node can hand its rows to the ordinary operators at any point. | Each run still copies and starts two to five small nodes. |

Only the last was built. The others were judged from profiles.

## What makes it safe

- A program gives no row until it has all of them, and has no volatile function. So giving up is
  always right, and it gives up at any error. The ordinary operators then report that error, or do
  not reach it.
- Only joins have logic of their own, since DataFusion's is private to its operator. Joins on floats
  and `NOT IN` are left to that operator.
- Every SQL test also runs with compiled plans, and the fuzzer sends each query both ways.

The SQL tests found one difference. The ordinary sort leaves rows alone that are already sorted, so
`ORDER BY x` above `row_number() OVER (ORDER BY x)` shows ties in the order of their numbers. The
compiled sort did not. Such a sort is now left as it is.

## What it gained

Figures are milliseconds of processor time for a query, sent as text with fresh values by two
clients. The system had 4 workers and 5 million lines, on four cores of a machine that was busy
compiling. The same program's figures moved by a factor of 1.4 with that load.

The first two columns are means of two alternated runs, with compiled plans as the only change. The
last two are single runs at quieter times. "At the end" also has the later changes below, and the
unrelated ones of the same day: the segment format, the exchanges and the numerics.

| dashboard: all nodes (the gateway) | before | compiled | before, quieter | at the end |
| --- | --- | --- | --- | --- |
| a stock level with its name | 1.18 (0.81) | 1.00 (0.67) | 0.84 (0.64) | 0.82 (0.57) |
| a store's day | 1.65 (0.95) | 1.61 (0.87) | 1.38 (0.81) | 1.21 (0.66) |
| a store's week by category | 3.19 (1.76) | 2.50 (1.16) | 2.45 (1.40) | 1.88 (0.90) |
| a product's day by region | 2.06 (1.31) | 1.73 (0.94) | 1.78 (1.15) | 1.25 (0.70) |
| the same, prepared | 2.17 (1.37) | 1.69 (0.94) | | |
| the chain's day by region | 3.54 (1.60) | 2.26 (1.11) | 3.05 (1.40) | 1.65 (0.80) |
| the ten best products | 3.31 (1.91) | 2.37 (1.14) | 2.45 (1.48) | 1.82 (0.86) |
| two joins | 2.74 (1.84) | 2.08 (1.26) | 2.28 (1.59) | 1.75 (1.08) |
| `UNION ALL` | 2.97 (1.46) | 2.63 (1.16) | 2.32 (1.24) | 1.99 (0.90) |
| a scalar subquery | 4.88 (2.77) | 3.71 (1.51) | 3.95 (2.48) | 2.48 (1.15) |

These came later. Each is judged by the one query that it was meant for, and was not built alone.

| change | query | compiled | at the end |
| --- | --- | --- | --- |
| A value in `FILTER` no longer needs a plan of its own | a week by day | 3.8 (1.9) | 1.8 (0.8) |
| The `WHERE` beneath grouping sets is lifted | a week with `ROLLUP` | 4.8 (3.2) | 2.0 (1.0) |
| Glances, and no pushback for a plan that keeps failing it | 12,000 rows, never repeated | 6.8 (2.0) | 3.3 (1.3) |

## Glances

We expected compiling to make a visit nearly free. At 128 workers it only took a join with an
aggregate over 780 rows from 1.24 ms a worker to 0.78, where a pushback read took 0.14. The rest was
the task: its handle, two hand-offs between threads, the cache of aggregates, and an Arrow stream.
A glance has none of those, and took 0.36 ms when a read took 0.11.

Its price is that up to about a millisecond of computing is done on a crowded worker's only thread,
which also carries commits. Its effect on commits was not measured. A glance that finds too many
rows has also read 6,144 of them in vain, which soon happens only once in 64 runs.

## What is left

The goals were 0.8 ms for an aggregating dashboard, and 0.06 and 0.15 ms for a visit with a scan and
with a join. All are missed, by factors of 1.5 to 3.

No large cost is left in the profile. For a store's day, the gateway spends about a third on sockets
and their tasks, a third in the engine, and a third on the statement. The largest single items are
its sends (11%) and binding the lifted constants (7%). Computing takes 5%. On workers, two thirds of
a pushback read is in storage. The snapshot costs the council 0.1 ms when no other query shares it.

| also tried | result |
| --- | --- |
| The gateway's code in huge pages, by a preloaded library | About 6% less at the gateway, for 150 MB. Not kept. |
| Pinning a statement's large futures, whose copying was 8% of a keyed read's profile at the gateway | A keyed read took 0.16 ms before and after, so the gain is within the noise. |

A keyed read makes three round trips where PostgreSQL makes one: from the client, to the council and
to a worker. Nothing here changed that.

## Review

An independent review ran 147 shapes of query 20 times each beside PostgreSQL, with changing values,
as text and prepared. It also repeated queries across changes to small tables, DDL, own writes,
settings, users and killed workers. It found no wrong rows, but [a glance that could not be
stopped](bugs/slow-glance-cannot-be-stopped.md).

One difference has nothing to do with reuse, and is now a [known issue](../docs/known-issues.md): a
scalar subquery of several rows can get `21000` although no row needs its value.
