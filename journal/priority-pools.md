# Priority pools: short queries run first, without being labelled

**The problem.** Most queries are short, and most of the work is in the few long ones. A dashboard
must not wait behind a long query, a commit must not wait behind either, and no client will say
which queries are which.

**Options.**

1. *Classify by estimate.* Estimates are worst exactly where it matters. "Today" is the one day
   whose size history does not tell, and a cached aggregate over millions of rows takes a
   millisecond.
2. *A scheduler of our own inside each worker.* It cannot see the other workers on the machine, with
   whom it shares the cores.
3. *Demote by processor time used, to threads of lower priority.* The kernel then arbitrates between
   all the workers of a machine.

We took the third, which is a multilevel feedback queue. Queries run in three pools of threads, in
order of falling priority: *quick*, *steady* and *heavy*. A task starts in the quick pool and moves
down as it uses processor time. That is possible because a task is one future that spawns no others,
so it can be moved to another runtime between two polls. We count the thread's processor time and
not elapsed time, since otherwise a busy machine would demote everything. Scans yield their thread
every half millisecond.

Estimates are still used in two places. `datafusion-distributed` spawns tasks for its stages, and
these stay in the pool where they start, so a plan with exchanges is assigned a pool by its expected
work. And admission control, which bounds memory and not processor time, has to decide before the
query runs.

A thread of low priority can be starved while it holds a lock, which is priority inversion. Opening
a snapshot of a slice takes the slice's lock, which commits need, so that step always runs in the
quick pool.

**Later, under `bench day`,** trusting no estimate proved to have a cost. A report is 48 tasks, and
each spent its first 5 ms in the quick pool. So twenty times a second, reports took every core at
the same priority as commits. A profile of that pool showed mostly their joins. Now a plan fragment
that is expected to read over 100,000 rows on each worker starts in the steady pool. A repeated
aggregate is expected to read what it read last time, which is little if its partial results are
cached. The quick pool fell from 3.8 cores to 2.5 in adjacent runs. [Another entry](threads.md) says
how the pools' threads are scheduled.

The allowances of processor time (5 ms on a worker, then 300 ms) and the numbers of admission slots
(24 and 3) had not been tuned further when this was written. [The design
note](../docs/design/queries.md) has the present values.
