# Computing a subplan once

**The problem.** The binder copied a subplan wherever its rows were needed twice, and assumed that
both copies gave the same rows. Workers answer in any order, so they need not. A correlated subquery
over `array_agg` found 0 of 100 groups. A statement that deleted and archived the rows of one `WITH
.. LIMIT 100` deleted some rows and archived others. The only guard was a refusal of `random()`.

**Why the tests missed it.** The differential fuzzer wrote only queries with one right answer, and
so none over ties, limits or floats, although a query over those can have one right answer too. The
`sqllogictest` files ran on at most 8 workers.

## Where a plan was copied or run twice

| place | before | now |
| --- | --- | --- |
| a `WITH` query, at each mention and in each round of a recursion | wrong | shared |
| the outer rows of a correlated subquery, for their distinct values | wrong | shared |
| the subquery of `IN` and `ALL`, for the questions about nulls | wrong | shared |
| a subquery that gives a row, for each field; `SET (a, b) = (SELECT ..)` | wrong | shared |
| the conditions of `MERGE` and `ON CONFLICT`, for each assigned column | wrong | bound once |
| a `WITH` query that several changes read | wrong | staged |
| the query of join keys that narrows a bulk change's lock | its own whitelist | the common one |
| a query that starts again after rows were sent; a cursor that was dropped | its own whitelist | the common one |
| the prefetch of keys for a runtime filter | only scans, filters, projections and joins | unchanged |
| gateway broadcasts | an abandoned broadcast's rows are never used | unchanged |
| hedged and replaced tasks | only before any of their rows is used | unchanged |
| `WITH TIES`, set operations, grouping sets | one pass over one input | unchanged |

The last four rows come from reading the code.

## Options

Only the last was built.

1. *Always materialize.* Simple, but each copy of a `WITH` query is now optimized for its reader,
   with that reader's conditions pushed into its scans, and that would be lost.
2. *Keep the rows in a staging table.* They would have two copies and outlive a worker. But a read
   would need a writing transaction, log entries and syncs, and would fail on a full disk. It is
   used only between the parts of a statement with changes in `WITH`. There one part may already
   have acted on the rows, so they cannot be computed again.
3. *An exchange with several readers.* It would have to be built twice, for stages and for the
   [multi-hop shuffle](wide-systems.md), and a reader that waits for another makes it a spool
   anyway.
4. *Spools on the workers that computed the rows, only where a whitelist cannot prove the subplan
   repeatable.* Chosen. Tying each spool to a slice makes its reader an ordinary scan, so routing,
   hedging and both exchanges needed no change.

A whitelist of whole plans would have been too coarse. Outer rows often hold a float sum or an array
that the subquery never looks at, so the analysis follows only the columns that are used. It also
shares no more than reaches from the offending node up to the nearest join. Sharing all the outer
rows would materialize a cross product whose condition had yet to be pushed down.

**Measured** as the processor time of all nodes, with 8 workers and a development build, on a busy
machine. Each figure is from a warm round, at `c883f58` and with the changes described here.

| | before | after |
| --- | --- | --- |
| the 99 queries of TPC-DS, at the test's scale | 7.08 s, 6.97 s | 6.94 s, 6.68 s |
| TPC-H at scale 0.5, three runs of each query | 7.38 s, 7.30 s | 7.33 s, 7.34 s |

No query of TPC-DS materializes anything.

## Volatile operands

`nullif(floor(random() * 3), 0) = 0` was true for a fifth of the rows, because the form repeats its
operand. So do `coalesce`, `greatest` of numerics, `avg`, `stddev` and more. Making the operand a
column below would have been simplest, but it would call `nextval` for a branch that is not taken,
and a column's default has no plan below it. So the operand becomes the variable of a lambda, at the
least expression that holds all its copies. Only under aggregates and windows is it a column.

A wrong guess: that `BETWEEN` should compute its operand once too. The test failed on PostgreSQL,
which computes it twice, as it does for `IN` with rows or columns. Those forms now say so.

Another: that any plain condition may be pushed beneath a volatile one. An upsert finds a row that
is met twice by a condition that raises an error, and its `WHERE` then hid the row from that test.
Nothing is now pushed beneath a condition with an effect.

Two things are left. The optimizer may still merge two calls that are written alike within one
expression, as in `nextval('s') BETWEEN 7 AND 7`. And the rows that `OFFSET` skips draw no numbers
from a sequence, where in PostgreSQL they do.

## Semi-joins with duplicates

DataFusion's hash join visits every matching pair, even for `IN`. The planner could add a `DISTINCT`
where it expects duplicates, but it takes `id % 100` to have as many values as `id`, and a wrong
guess costs minutes. So the join's hashed side is watched while it is built, and the subquery's side
is deduplicated if it is the hashed one or if some hashed key occurs more than 16 times.

Processor seconds, for a table with 100 values of `store` joined to itself:

| | before, 200,000 rows | after, 800,000 rows |
| --- | --- | --- |
| `store NOT IN (SELECT store ..)` | 2.4 | 0.27 |
| `id % 100 IN (SELECT id % 100 ..)` | 4.8 | 0.29 |
| `EXISTS (.. b.store = a.store AND b.id <> a.id)` | 2.3 | 0.25 |
| the same under `OR` | 6.7 | 0.95 |
| `(store, store + 1) NOT IN (SELECT ..)` | 3.6 | 0.89 |

At first the one under `OR` still took 104 s. It was a count over an inner join, and is now a
semi-join of the distinct outer values.

## An exchange that was "read twice"

Past 32 workers, a task whose top fragment had ended threw away the rows of every exchange that had
not been opened. A join with an empty side ends at once, before a fragment beneath it has opened its
own exchange. Now each fragment, when it ends, discards only the exchanges that it reads itself.
Running the `sqllogictest` files on 33 workers, with and without forced exchanges, found nothing
more.
