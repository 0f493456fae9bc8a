# What a changed row costs on 128 workers

**Problem.** The feed was the largest consumer of the wide day. Alone, on 128 workers in 16
processes, 50,000 changes a second took 13.0 cores, or 0.26 ms a row. The goal was 0.15.

**Method.** Optimised builds ran `bench day --profile wide` with 250 products in each store, 2
million sale lines and files in memory. Processor time and wake-ups are the scheduler's counts over
5 or 6 s. Compilers ran on the other half of the machine, and the same program cost from 0.25 to
0.34 ms a row within an hour. So most comparisons are of systems that ran *at the same time*, each
with 32 workers in 4 processes at a quarter of the rate. Compare only within a table. Each figure is
from one run, and no run had a wrong answer.

## Where the time went

| threads | cores at the full rate | wake-ups a second | in the profile at a quarter of it |
| --- | --- | --- | --- |
| the workers' own | 7.3 | 82,000 | a third in the kernel, and a quarter in storage; no function of ours above 1% |
| those that carry a process's commits | 2.0 | 35,000 | four fifths in the kernel, half of that to wake a worker |
| the gateway | 2.3 | 19,000 | half in the kernel |
| the council | 1.3 | 21,000 | |

On a real disk the quarter cost 0.31 ms a row against 0.25, with twice the wake-ups.

## The wrong guess: fewer hand-offs

A visit to a slice wakes six threads on its two workers. With [a connection for each pair of
peers](trials/connections-between-peers.patch), carried by their own threads, it wakes four. With
the same for the gateway's calls it wakes three. We expected a tenth from each.

| ms a row; wake-ups a row | cores short | cores to spare |
| --- | --- | --- |
| shared connections | 0.268; 1.77 | 0.310; 2.89 |
| and one for each pair of peers | 0.275; 1.58 | 0.299; 2.45 |
| and one from the gateway to each worker | 0.283; 1.40 | not run |

The time only moved from one thread to another. Where cores are short a shared connection reads many
frames in one call, and that is where it matters. So the patch was not kept.

## What did help

**A home core.** If halving the wake-ups saves so little, the cost is in what a thread finds when it
wakes. Linux puts each on whichever core is idle, with that core's caches. Keeping a process's nine
threads for commits together was tried from outside, by setting their affinity.

| cores that those threads took; basket p99 in ms | free | on two cores | on one |
| --- | --- | --- | --- |
| the feed alone | 2.74; 37 | 2.18; 31 | 1.90; 31 |
| with 100 queries a second of all kinds, on 8 cores, overloaded | 2.89; 451 | | 2.22; 209 |
| the same, at a quieter moment | 2.59; 43 | 2.25; 29 | |

The dashboards' p99 was 1,830 ms against 540 in the second row, and 53 against 66 in the third.
[An earlier trial](threads.md#pinning-looked-best-and-was-not) of pinning had lost, since a pinned
thread cannot leave a core that is taken. So [the threads](../crates/host/src/real/home_core.rs) are
now let go when they use four fifths of their core, or wait a millisecond for it on average. A
process that is alone on its machine has no home, because that has not been measured.

**One thread for a member of the council.** Beside more than 100 workers it had four, for the sake
of their thousands of connections. It now counts processes. At the full rate the three members took
0.83 to 0.92 cores in four runs, against 1.23 and 1.30.

**Longer batches of settlements.** In 20 ms a gateway's commits reach nearly all of 128 workers, so
it made about 6,000 calls a second to settle them. A batch that reaches most workers is now followed
by one that is gathered for 1 ms for each, which by the code leaves about 1,000. Among 3,200 workers
a batch reaches few of them, and stays at 20 ms. The list that every read carries is up to three
times as long at 128.

**One write for each process.** A call's frames are gathered, and each connection is then written
once. Where cores were short, that took the wake-ups of the carrying threads from 1,870 a second to
1,470, and made no difference to the processor time. It is kept for real networks, where a packet
costs 0.1 ms. With the longer batches, which are only 32 ms on 32 workers, it gave 0.310 ms a row
against 0.338.

**Together** these should save about 3.5 of the 13 cores: 0.4 at the council, 2.5 for the home cores
and the rest in settling. That is 0.19 ms a row, so the goal is missed. **It is a sum, and has not
been measured.** The home core's own code has only been seen to keep the threads home under the
mix, and to let them go on an overloaded machine.

## A home of several cores

The wide day then went to four processes of 32 workers, which need more than one core each, so they
had no home. One run of it, at 40,000 changes a second on 16 cores, had its threads for commits
moved from outside every three seconds.

| cores for each process | free | 4 | 3 | 2 | 4, each thread on one | 3, likewise |
| --- | --- | --- | --- | --- | --- | --- |
| cores that the workers took | 6.8, 6.9, 7.3 | 6.0 | 5.4 | 5.0 | 5.5 | 5.4 |
| the slowest commit in a second, ms | 23 to 61 | 23 to 42 | 18 to 42 | 23 to 81 | 35 to 81 | 29 to 57 |

So a home now has as many cores as keep it under four fifths full. `SCHED_BATCH`, under which a
woken thread does not displace its waker, made no difference.

The same feed was then run on the program itself, with [leisure](leisure.md) as well, beside other
work on the machine. The two changes were not measured apart.

| | before | after, two runs | with spare blocks, two runs |
| --- | --- | --- | --- |
| processor ms a row | 0.244 | 0.190, 0.179 | 0.169, 0.189 |
| basket p50; p99, ms | 7.5; 25 | 5.9; 20 and 72 | |

The goal of 0.15 is missed, and no part stands out. Of the workers' time, 16% applies entries, 15%
sends, 13% sleeps and wakes, 7% allocates and 4% logs.

**Spare blocks lost.** The allocator's free lists are cold when a thread wakes, so [this
patch](trials/spare-blocks.patch) reuses a thread's latest freed blocks first. Most of the cache
misses only moved, and the gain is within the noise.

## What is left

- **Each worker has its own log,** so a row still costs about one sync. One log for each process
  would let one thread take a frame for all of its workers, sync once, and answer in one frame. An
  upload would then be about 130 messages and 64 syncs, where it is over 500 and 250. That changes
  what a worker's directory holds, and what a hung disk stops.
- **Among 3,200 workers, settling was half of the feed's messages and syncs.** [A later
  entry](leisure.md) deals with that.
