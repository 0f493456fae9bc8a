# Threads, memory and fairness, each decided in one place

## Threads

**Problem.** Runtimes were built in four crates, so nobody could see which thread outranked which.
And the dashboards' tail was a wait for a core: in two traces, nine tenths of the slowest queries'
time had a worker's `streams` thread ready but not running. It had the share of a report's thread.

**The table.** `host/src/real/thread_table.rs` has a row for each kind of thread, and starts them
all. It removed the builders of six files, and four constants for stacks.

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

Built into the program, the levels were timed by themselves at `7b8eec1c`, against a build of it
with 7 and 7. The dashboards' p99 went from 91, 108 and 122 ms to 49, 40 and 45. The reports' was
263, 206 and 329 against 334, 157 and 213, and the baskets' 178, 200 and 176 against 296, 111 and
153, so neither moved clearly. [All the figures](five-days.md#the-runs) are recorded.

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

## Memory

**Problem.** The fractions of a node's memory were in nine files. A worker's added up to 2.2 times
`worker_memory`, and nothing said which could peak together. Only statements gave way, so a batch's
journal beside a full cache could take a worker past its setting.

**The plan.** `budget/src/plan.rs` has each fraction, unchanged, as guaranteed or borrowed. It
removed eleven constants and eight bare divisions. A worker's guaranteed shares are 32% and 40 MiB,
and a test checks that any one borrower fits beside them.

**The cache now lends.** It has what the rest of the heap leaves, less the 40 MiB, between a
sixteenth and the size that it had before. So it shrinks only once the rest has half of the worker.

| also considered, by reasoning | why not |
| --- | --- |
| shares that add up to one | An idle worker's cache would shrink, and batches that fit would fail. |
| counting the cache as free for statements | A runaway query would empty the cache before it failed. |
| refusing journals and locks when the heap is full | A passing query would end a long batch. |
| counting stacks and the allocator's waste against statements | Waste that stays would refuse them all, on an idle node. |

**What is left.** Journals, locks and summaries are not checked against each other. Their ceilings
add up to 1.17 times a worker. One transaction gets only half of either of the first two. Recent
rows can also reach three times their share before writers wait for a flush.

The two known excesses had other causes than the fractions. Both were measured on four cores of a
busy machine, and are peaks in MiB.

| | before | after |
| --- | --- | --- |
| [four exports of rows of 8 MB](bugs/exports-have-no-budget.md), worker of 128 | 163, 181, 188 | 74, 74, 72 |
| eight of them | 198, 195, 152 | 89, 73, 74 |
| [260 large plans](bugs/slow-statements-take-every-thread.md), five gateways of 512 at once | 652, 654, 653, 553, 655 | 541, 548, 544, 446, 539 |

## Fairness

Four places share something between users, and the aim was one semaphore for all. Read closely, they
keep different promises, and three stay as they were.

| | what it promises | why the fair queue would not do |
| --- | --- | --- |
| `budget/src/thread_shares.rs` | Any user gets a thread within a second, however many others plan for minutes. | Behind two such users, a third would wait for a slot to expire, which takes ever longer. |
| `dispatch/src/pools/turns.rs` | Equal turns, at no cost while a pool has one user. | It would still need its list of a pool's users, which is most of the file. |
| `dispatch/src/memory.rs` | An answer at once. | An operator cannot wait. Its rule is that of the queue: the largest other user is not counted. |

The queue moved to `budget`, where it serves admission, large messages and now the turns of exports.
Those had a mutex that knew nothing of users.

## An independent review

It found and fixed three faults: [crowded workers were
evicted](bugs/levels-evict-crowded-workers.md), [one slow plan paused its
user](bugs/one-slow-plan-pauses-its-user.md), and [`nice` lost the time
slices](bugs/nice-loses-the-time-slices.md). On one core, a batch beside 16 dashboards still ended,
and reports beside 12 busy programs evicted nobody.

- **The replaced test.** The old one required that no thread be below the quick pool, which the new
  levels give up on purpose. Otherwise the new one is stricter. It still forbids the idle class, and
  pins each thread's level, without privileges and after a restart.
- **The cache,** by reading. It is fitted at each miss and on a timer, so it grows back. It moves in
  steps of a 32nd, frees outside its locks, and is never fitted under a slice's lock. A read that
  misses there goes to the disk, and does not wait for the cache to keep a piece. Each miss now also
  takes two read locks on each shard, which was not measured.
- **Exports,** by reading. On a node of under 256 MiB each takes a turn before its first batch, so
  one whose query is slow delays the next by 2 s or more. No wait passes 30 s.
- **Kept broadcasts.** Their lower cost leaves the cap on their size as it was, and that cap ignores
  `worker_memory`. Eight joins at once with a list of 100,000 rows ran on 16 workers of 64 MiB.
