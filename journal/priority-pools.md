# Short queries first, without labels

**The problem.** Most queries are short and most of the work is in the few long ones. A dashboard must not wait behind them, commits must not
wait behind either, and nobody will say which is which.

**Options.**

1. *Classify by estimate.* Estimates are worst exactly where it matters. "Today" is the one day whose size history does not tell, and a
   cached aggregate over millions of rows takes a millisecond.
2. *A scheduler of our own inside each worker.* It cannot see the other workers on the machine, with whom it shares the cores.
3. *Demote by processor time used, to threads of lower priority.* The kernel then arbitrates between all the workers of a machine.

We took the third. It works because a task is one future with no tasks spawned under it, so it can be moved to another runtime between two polls. Time is
the thread's processor time: by the clock, a busy machine would demote everything. Scans give up their thread every half millisecond.

Estimates are still used in two places. The library spawns tasks for its stages, which stay in the lane where they start, so a plan with exchanges is
placed by its expected work. And admission, which bounds memory and not processor time, has to decide before the query runs.

A thread of low priority can be starved while it holds a lock. Opening a view takes the slice's lock, which commits need, so that step always runs in the quick lane.

**Later, under the trading day.** Trusting no estimate had a cost. A report is 48 tasks, and each spent its first 5 ms in the quick lane, so twenty
times a second reports took every core at the priority of commits. A profile of that lane was mostly their joins. Now a fragment that is expected to
read over 100,000 rows a worker starts in the steady lane, and a repeated aggregate is expected to read what it read last time, which for a cached
one is little. The quick lane fell from 3.8 cores to 2.5 in adjacent runs. How the lanes' threads are scheduled is in [threads](threads.md).

The allowances (5 ms on a worker, then 300 ms) and the places (24 and 3) have not been tuned further.
