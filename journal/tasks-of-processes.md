# A query's tasks follow the processes

**Problem.** [Shared processes](shared-processes.md) gave only short tasks to a whole process. Long
tasks and stages still had one for each worker. On 200 machines of 16 workers, a shuffle that moved
two rows took 2.5 s of processor time and 240 ms, for 3,200 plans to decode and their relays. In the
day's mix a machine sent 26,000 TCP segments a second, and one with relays 60,000. Each segment cost
about 0.1 ms there. So the thing to save is messages.

The slowest machine has [an entry of its own](slowest-machine.md).

## How many tasks a process has

| | streams of a shuffle among 200 processes | |
| --- | --- | --- |
| one for each worker, with relays | 6,400, and up to 160,000 | as it was |
| one for each core, with relays inside the process | 1,600, and 40,000 | every row is copied twice more, and parcels are a quarter of the size |
| one, and make every operator parallel | 40,000 | joins' builds, final aggregates and sorts would all be rewritten |
| **one, or a few while their streams stay few or full** | 40,000 | some work has one core of each machine |

Only the last was built. A scan, with the probes and the partial aggregate above it, already ran on
several threads, so a report has one task for each process. A stage has up to 32 tasks in all, or
the square root of a 20,000th of its rows. So a small system on large machines keeps its
parallelism, and 200 machines get a second task each only beyond 3 billion rows.

A write to the slices that a task reads keeps a task for each worker, since each has its own disk.
So does a query that has run short of memory or disk.

## Figures

Eight loopback machines of 16 workers, one process each, with 50 million lines. Each shape was sent
alone for 2 s, on a machine that was busy with builds, so trust the bytes and messages, and times
only where they differ by half. Cells are for one worker, before and after.

| | processor, ms | messages | KB |
| --- | --- | --- | --- |
| best sellers | 0.92; 0.36 | 3.9; under 1 | 4.4; 0.2 |
| distinct counts | 10.8; 9.9 | 29; 20 | 665; 177 |
| store ranking | 7.9; 5.1 | 17; 11 | 471; 66 |
| aisles | 14.8; 17.2 | 28; 9 | 822; 270 |
| scratch table | 38; 50 | 96; 66 | 1,064; 737 |

The join did not gain, and may have lost: its hash tables are four times as large. Most of the bytes
that were saved had only gone between workers of one process.

The day's mix at half its rate of queries, on 16 quiet cores, from 6 s after a start. These are
single runs of 12 s, and have all of this entry's changes and the next one's together.

| | workers' cores | dashboard p50; p99, ms | report | ad hoc |
| --- | --- | --- | --- | --- |
| before | 5.6 | 6.6; 1,723 | 25; 2,432 | 206; 2,039 |
| after | 4.6 | 5.4; 42 | 18; 237 | 137; 431 |

On 16 real machines of 16 workers, the join with stock had 32 producers and 128 consumers. A
stage's tasks follow all the rows that it takes in, and those were mostly its own stock. Counting
only the rows that are exchanged would save three quarters of its 4,096 streams, but make each hash
table four times as large. That was not tried.

## One request

A dashboard among shared processes was first asked for its rows by pushback. A process that had too
many declined, and was sent the plan in a second round. A plan that is compiled now goes at once,
and the process answers it at a glance. Computing there adds about 8% to a visit, and the gateway
merges partial results in place of rows. Pushback stays for plans that run once, which no process
has compiled, and for lone workers, where that fixed cost is paid by each. It now has one answer and
one allowance for a whole process.

A glance for 16 workers takes 2 ms, which held up every other message on its thread. It now runs in
the quick pool, where it may also wait and read the disk.

**The goal of 0.04 ms for each worker is missed.** A visit still costs 0.11 to 0.15 ms. Opening the
table once for all slices gained nothing that could be measured, because opening was never the cost:
views take 7%, and 70% is in the blocks themselves. That is spread over lookups in the cache, zone
maps, binary searches and the rows of the tail, which all seem to be misses of the processor's
caches. Between two dashboards most slices do not change. So a flat copy of each slice's newest
rows, checked by a version, is the next thing to try.

## What stays, and why

- **Relays.** Lone workers need them, and so does a large write, which has a task for each worker.
  Among 200 processes they also make a shuffle of few rows 1,000 messages and not 40,000. With a
  task on each machine they are left out from 2,500 rows a stream, where they would cost more.
- **Intermediate aggregators.** They put a second machine in every task's way, which the gateway
  cannot hedge apart. So with tasks on separate machines they now begin at 512 and not 128.

## Broadcasts

A gateway sent a broadcast to two workers at a time, so 200 processes took 100 rounds, and one slow
machine halved the rate. A fixed tree would hang a whole branch on such a machine. Instead whoever
has received it joins a pool of senders, and 200 take eight rounds. That is counted in a test, and
was not timed.

## What failed

A review found these in the first version. They are fixed, but no test reaches either.

- A task that could not spill was tried again for a whole process, on another single disk.
- A pull within a process gave its neighbour up after a disk's wait of 2 s, even for a last copy.
