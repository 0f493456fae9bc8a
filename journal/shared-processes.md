# A machine's workers share a process

**Problem.** With a process for each worker, connections, health checks and wake-ups all grow with
the workers. On 200 machines, 3,200 workers could not finish a load, where the same machines with
one worker each loaded 7.2 billion rows in 70 s. On 32 cores, a dashboard's visit to a worker cost
0.3 to 0.4 ms, nearly all of it fixed.

[The design note](../docs/design/processes.md) describes what was built. This entry has the choices.

## The options

| | workers share a process | a further process on each machine carries and reads |
| --- | --- | --- |
| a query | one task for each process | every worker still wakes, since its recent rows are in its own heap |
| a commit | one more hop between threads | two more hops between processes |
| memory | one budget | a second cache, and a second budget |
| the widest failure | all the workers of the process | the same, and in the riskiest code |

Only the first was built. It needs one rule: **no process has two workers of one cluster.** Losing a
process is then no worse than losing a machine, and no protocol changes.

## Figures

These are from the test profile, which is optimised less than a release. 128 workers of 500 MiB ran
on 16 cores of a machine that was busy with builds, with files in memory. The load was `bench day
--profile wide --sale-lines 3000000 --carried 50`, and each figure is from 5 s of one run. The
machine's speed varied by half between runs, so trust the counts, and only large differences in
time. No run had a wrong answer.

| | 1 to a process | 8 to a process |
| --- | --- | --- |
| workers' cores, when idle | 0.59, 1.01 | 0.41, 0.47, 0.40 |
| workers' cores, for 150 dashboards a second | 2.89, 4.18 | 1.48, 1.42, 1.22 |
| the gateway's, for those | 0.64, 0.94 | 0.39, 0.37, 0.33 |
| their p50; p99, in ms | 4.3; 11.3 and 7.0; 25.8 | 4.0; 11.8, 3.5; 9.6 and 3.2; 7.7 |
| workers' cores, for 5,000 changes a second | 4.62, 5.45 | 4.24, 3.15 |
| workers' cores, for 75 queries of all kinds and 2,000 changes | 7.26, 7.51 | 6.04, 7.15 |
| the dashboards' p99 in that mix, in ms | 361, 780 | 133, 965 |
| sockets of the gateway; of the council | 724; 209 | 164; 81 |
| sockets of the workers, after dashboards; after the mix | 4,159; 7,253 | 863; 1,221 |
| threads of the workers, when idle; after dashboards; after the mix | 744; 1,412; 2,242 | 642; 1,772; 2,586 |
| their resident memory in GB, at the same times | 1.2; 2.5; 5.8 | 0.9; 7.8; 13.0 |

- **The two columns have different allocators.** A process of 500 MiB uses the C library's, and one
  of 4,000 MiB uses mimalloc, which is faster and keeps more. That may be all of the feed's gain,
  and much of the memory. The two were not measured apart, nor were the shared connections and the
  shared tasks.
- Threads are no fewer. Most are started on demand, for disks and compactions, and go when idle.
- Of the time on the threads that answer dashboards, half is now in storage's `read_few`, 8% in
  opening views, and 10% in system calls.
- These runs still had the bug of the wrong store, below, which can only have cost time.

## Choices within it

**Who shares a process is learned, and not configured.** Every node could work it out from the
topology and the setting. But those differ between machines during a restart, a worker that is moved
may find no room, and the layout is only a guess before founding. A gateway that was wrong would
then find both copies of a slice missing. So the callee says whom it has, and a wrong belief costs
one broken call. The price was a cold gateway, which opened a connection to each worker once.

**A circuit for each pair of nodes, and not both ends in every frame.** The greeting has the
caller's seat and its system's identity, which can differ between two workers of one process. With a
circuit, each rule about a connection applies unchanged, and a process of one node sends the same
frames as before, but for one `Welcome`.

**A stopped worker's port is closed.** The process could have answered "gone" in its place. But the
worker may since have started in another process, so that answer would prove nothing. A circuit that
is closed is followed by a call to the worker's own port, and the kernel's refusal means what it
always has.

**Each worker keeps its thread for commits.** That thread writes the log, and blocks if the disk
does. So a commit's message now passes from the process's thread to the worker's, which then writes
the reply itself. We expected that to make the feed dearer, and planned connections of their own for
peers. The threads that carry commits take a fifth of the workers' time for the feed, and yet the
total did not rise, so there are none.

**A restart moves workers to new processes.** Replacing the process in place would need all of its
workers drained at once, and could not merge or split processes. With moves, `restart` is unchanged,
and applies a new `workers_per_process` in either direction.

**Only short tasks span workers.** A task that is expected to outlast the quick pool has little
fixed cost to save. Its scan can use several threads, but a join's build or a final aggregate
cannot, so one task for 16 workers would leave a machine's cores idle.

**The cache of partial aggregates is emptied when a worker arrives.** It is keyed by slice and part,
and a part's name is only known to be unique within one life of a worker.

## What failed

- **Handing a thread's tasks over does not free the task that is running.** The first version took a
  handler's first step on the connection's own task, as a lone process does. A hung disk then
  stopped the connection, with every neighbour's calls. The test of that hung at once. Each worker
  now has a task of its own on each connection.
- **`block_in_place` around every call to the disk** started a thread for nearly each. A thread
  takes its tasks back if the new one has not yet run, so one scan asked for hundreds. After a load
  the 16 processes had 1,941 threads in their quick pools, and 9 GB. A thread now waits until it has
  been relieved, once in each turn, and a read that the page cache can answer needs no relief.
- **A scan read all its parts through the first one's store.** A worker's file was then looked for
  in its neighbour's directory, taken for damaged, and fetched again, while the other copy answered.
  So every test of answers passed. Random SQL found it, beside workers that were stopped one after
  another, as `58000` for rows that were there. A scan now follows each part to its store, an
  assertion holds that, and a test looks for reports of damage.
- **The turn of large writes became the process's.** One worker's step held it in a hung read, and a
  bulk `UPDATE` then waited for as long as the disk did. A review found that. Each worker has its
  own turn again, and a test guards that.

## What is left

[Counting by process](counting-by-process.md) has what was done next, and explains the memory above.

1. **The simulator has no shared processes.** It runs none of the real host, and already kills
   several workers at once. Circuits are covered by tests with real sockets, and by the scenarios
   `shared` and `shared-*` of the check of the promises.
2. A process's pools and caches are sized when its first worker starts. One that later takes in more
   than was planned gets only a higher limit on its heap.
3. **A task takes its neighbours' locks on slices.** If a thread ever waited for the disk while it
   held one, a hung disk would stall the tasks for its whole process. `shared-disks` has not shown
   that, and no assertion rules it out.
4. A task uses no view that its worker opened after it had ended. No test reaches that race.
