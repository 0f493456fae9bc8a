# Our own cuts, the library's stages, and no stages at all for short queries

**The problem.** `datafusion-distributed` plans as if any worker could read any rows. Ours lie where the storage hash put
them, and the trial's traps all came from that difference: a shuffle by another hash, scans collapsed into one task, unions
whose branches each got some of the workers.

**Options.**

1. *Let the library plan, and correct it through its hooks.* Each trap needs its own correction, and one that is missed
   returns too few rows without any error.
2. *Cut the plan ourselves, and hand the library finished stages.* A node that the planner does not know then runs at the
   gateway over all its input: slow, but never wrong.

We took the second. Every node has one partition, so DataFusion's physical optimizer has nothing to do and is not run. The
library still deals shuffled rows by its own hash, so each stage adds a column of tokens, chosen by trying numbers on that
hash until each task has one. Its `WorkerChannel` is carried over our network, which needs no further port and makes a call
to a paused worker fail.

**Straight or staged.** A fragment without exchanges can skip the library: one message and one reply for each worker, where a
stage takes a message to install the plan, one to open it and one to close it. Medians of 201 runs, from the optimized plan to the
last row, with 16 workers and 2 million rows in one process on a shared 32-core machine (`tests/queries/measure.rs`):

| query | straight | as stages |
| --- | --- | --- |
| a sum on one worker | 0.89 ms | 1.02 ms |
| a count on all workers | 1.17 ms | 2.03 ms |
| one store by day | 1.54 ms | 2.30 ms |
| all sales by region, with a join | 3.21 ms | 5.31 ms |

Both columns use our transport; the library's gRPC was not measured again. The larger reason to go straight is that such tasks are
independent, so one can be retried or hedged alone. That is also why a small side of a join is relayed through the gateway inside the
plan, and not broadcast: the join then needs no exchange.

**Delegates.** A sum over 256 workers in one process took 27.6 and 20.5 ms straight, and 21.2 and 17.9 ms through 16 delegates
(medians of 51, alternately, while other work kept the machine overloaded). That shows only that the extra hop costs nothing at
this size. The threshold of 128 tasks is a guess until the gateway's own processor time has been measured at thousands.

**What failed.**

- Pricing a broadcast by workers, when large fragments have a task for each slice. TPC-H Q9 at scale 1 sent 31.5 million rows of
  `orders`. Copies are now counted by tasks, and twice, since each is also hashed.
- Taking values to be uniform. One product's sales today were estimated at a row, and so were relayed to the table of stores, though a
  best seller has a tenth of all sales. An equality is now planned as if it named the column's most common value.
