# Threads, memory and fairness, each decided in one place

## Threads

**Problem.** Runtimes were built in four crates, so nobody could see which thread outranked which.
And the dashboards' tail was a wait for a core: in two traces, nine tenths of the slowest queries'
time had a worker's `streams` thread ready but not running. It had the share of a report's thread.

**The table.** `host/src/real/thread_table.rs` has a row for each kind of thread, and starts them
all. It removed seven builders and four constants for stacks.

**The levels.** These were set from outside, on a running system at `c70c74a5`, on eight cores.
Waits are the p99 in ms, one figure for each run.

| niceness of short and long queries | dashboard | basket | ad hoc query beside 8 busy loops |
| --- | --- | --- | --- |
| 7 and 7, as it was | 77, 99, 107 | 35, 40, 38 | 1.9 s |
| 7 and the idle class | 10, 9, 7 | 21, 73, 72 | over 8 s |
| 0 and 7 | 36 | 45 | 1.2 s |
| 7 and 19 | 33 | 30 | |
| 0 and 14 | 17, 21, 15 | 31, 30, 53 | 3.0 s |
| **3 and 14** | 16 | 25 | |

At `box`, on 32 cores, 3 and 14 took the dashboards' p99 from 157, 121 and 107 ms to 72, 39 and 48.
The price is paid in an overload, where the feed made 35,700 changes a second against 40,900, and by
long queries beside other programs.

The [idle class](bugs/starved-batch.md) had failed in two ways, which these levels must not repeat.

- **A thread inherits its parent's niceness,** and cannot rise without privileges. One thread of
  each process now stays as the process began, and starts any thread that must outrank its parent.
  Starting every pool with the node would do for runtimes, but costs idle workers their threads, and
  does nothing for threads that start on demand. Asking the thread for commits would need no new
  thread, but the caller cannot wait for that one.
- **A batch holds locks that the feed waits for.** A query whose transaction may hold locks is
  demoted to a pool of its own at 7, the level that all queries had. The pool for bulk writes would
  not do, since its threads stay on half of the cores until their next write.

A long query can still be preempted while it holds a lock of the allocator or the cache. It then
waits five times as long for a core as it did, and a fifteenth as long as in the idle class.
