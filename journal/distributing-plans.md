# We split plans into fragments ourselves, and send short queries directly

**The problem.** The library `datafusion-distributed` plans as if any worker could read any rows.
Our rows lie where the storage hash put them. Every fault that we met in a trial of the library came
from that difference. It shuffled by another hash, collapsed scans into one task, and gave each
branch of a union only some of the workers.

**Options.**

1. *Let the library plan, and correct it through its hooks.* Each fault needs its own correction,
   and one that is missed returns too few rows without any error.
2. *Split the plan into fragments ourselves, and hand the library finished stages.* An operator that
   our planner does not know then runs at the gateway over all its input, which is slow but never
   wrong.

We took the second. Every operator has one partition, so DataFusion's physical optimizer has nothing
to do and is not run. The library still partitions shuffled rows by its own hash. To send a row to
the task that we choose, each stage adds a column of tokens. The tokens are found by trying numbers
on the library's hash until there is one for each task. The library's `WorkerChannel` is carried
over [our own network layer](own-rpc.md), which needs no further port and makes a call to a paused
worker fail.

**Direct dispatch or stages.** A fragment without exchanges can bypass the library. It then takes
one message and one reply for each worker, whereas a stage takes one message to install the plan,
one to open it and one to close it. These are medians of 201 runs, from the optimized plan to the
last row, with 16 workers and 2 million rows in one process on a shared 32-core machine
(`crates/query/src/tests/measure.rs`):

| query | direct | as stages |
| --- | --- | --- |
| a sum on one worker | 0.89 ms | 1.02 ms |
| a count on all workers | 1.17 ms | 2.03 ms |
| one store by day | 1.54 ms | 2.30 ms |
| all sales by region, with a join | 3.21 ms | 5.31 ms |

Both columns use our transport; the library's gRPC was not measured again. The stronger reason for
direct dispatch is that its tasks are independent, so one can be retried or hedged alone. For the
same reason, the gateway computes the small side of a join and sends it inside the plan, instead of
having workers broadcast it to each other. The join then needs no exchange.

**Intermediate aggregators** are workers that pass a query on to a group of others and merge their
results. A sum over 256 workers in one process took 27.6 and 20.5 ms directly, and 21.2 and 17.9 ms
through 16 aggregators (medians of 51, in alternating runs, while other work kept the machine
overloaded). That shows only that the extra hop costs nothing at this size. The threshold of 128
tasks is a guess until the gateway's own processor time has been measured with thousands.

**What failed.**

- We estimated the cost of a broadcast by the number of workers, although large fragments have a
  task for each slice. TPC-H Q9 at scale 1 then sent 31.5 million rows of `orders`. Copies are now
  counted by tasks, and counted twice, since each is also hashed.
- We assumed that values are uniformly distributed. One product's sales today were estimated at one
  row, and so were broadcast to be joined with the stores, although a best seller has a tenth of all
  sales. An equality is now planned as if it named the column's most common value.
