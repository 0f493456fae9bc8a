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
