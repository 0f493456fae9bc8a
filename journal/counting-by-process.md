# Connections, pings and threads by process

**Problem.** [Shared processes](shared-processes.md) had one connection between two processes, but
much else still grew with the workers. A cold gateway shook hands with every worker, and pinged each
worker of a late process. Each worker sent its own packets to its peers and to the council. And 16
processes of 8 workers took 13 GB, where 128 of one took 5.8.

On 200 virtual machines of 16 workers, before these changes, `up` took 19.6 s and the load
succeeded. The council's leader sent 8,000 segments a second when idle, and a segment cost about
0.1 ms there. During the load, live workers of 15 machines were evicted.

The figures below are from one machine of 32 cores with a load of 10 to 100, so trust counts and not
times.

## A cold caller

| | verdict |
| --- | --- |
| Work out who shares a process from the topology | Not built, for [the old reason](shared-processes.md#choices-within-it). |
| Send a call on any connection to its machine, and again if the node is not there | Not built. Every request would have to be kept until its circuit was confirmed. |
| A gateway calls every machine as it starts | Not built. It does nothing for the workers' first exchange, which would be 200 times 3,200 handshakes. |
| The first connection to a machine scouts, and the other calls wait for its list | Built. Calls to eight workers in two processes open 2 connections, and opened 8. |

A scout may find a paused process, so each waiter gives up at a moment of its own, between 0.25 and
1.25 s. Heartbeats never wait. Nothing waits where `workers_per_process` is 1.

Reading this code also found that the limit on open files counted circuits as if they were
connections. A gateway of 3,200 workers has up to 12,800 circuits, and with 20,000 files would have
kept closing and opening those beyond 10,000.

## Pings

One roll call now serves all the watches on a process. Eight late workers get 1 ping, and got 8. An
answer is reused for 250 ms, and a watch that reuses it rests for that much less. That is what
brings watches which began at different times into step.

The budget has two shares. What a process does once is divided among processes, so among 200 a
proxy is sought at once, where 3,200 had to fail for 3 s first. A worker's questions about its own
transactions are still divided among workers. Merging them would need a batcher in the commit
protocol, to save a gateway at most 2,000 small calls a second.

## Heartbeats and the council's long polls

One heartbeat for each pair of processes would have been a second failure detector, which the
simulator could not run. So each worker keeps its own, and they are only made to fall due together.
The connection's task yields once before it writes, and so takes them all.

| wake-ups a second, in 16 idle processes of 8 workers | before | after |
| --- | --- | --- |
| the threads for heartbeats | 144 | 99 |
| the threads that call the council | 69 | 14 |
| the workers' own threads | 630 | 435 |

With 32 to a process, the four threads for heartbeats wake 10 times a second in all.

An idle process of 16 costs 0.012 cores in an optimised build. The earlier figure of 0.4 for 128
workers was from a development build, and within 10 s of a write. Two thirds of it is each worker's
tick on its own thread, twice a second. **That was left.** The tick is how a hung thread is told
from an idle one, and the gain would be 0.2% of a machine of four cores.

A worker that gets a few rows a second wakes about 21 times a second for its timers, half of them to
look for a flush. [This patch](trials/calm-slices.patch) looks five times less often at a slice that
has needed none for 10 s. It passes the scenarios of the commit protocol. Its gain should be under
1% of such a machine, and was not measured, so it is not in.

## Evictions on saturated machines

The evicted workers' machines had two of four cores stolen, and their network was a tunnel that
needed the other two. They sent 15,000 to 57,000 segments in every second of their supposed
silence. A connection with one packet in flight takes 200 ms and then 400 more to resend it, where a
busy one resends at once. So we infer that only the heartbeats were late.

A heartbeat is now excused until it is 2 s overdue, while its worker's process answers other calls
in every quarter of a second. At first one reply in half a second was enough. But a machine that has
gone deaf still sends the replies that it had held back, and a simulated write then took 3.08 s.

## A machine that falls silent

Twelve machines of 8 workers ran on 16 cores, with 150 queries and 2,000 changes a second. One
machine's process was paused for 8 s. This is one run, and owes more to the hedging of tasks than to
anything here. No request failed, and no answer was wrong.

| p99, in ms | healthy | as it fails | while it is away |
| --- | --- | --- | --- |
| dashboard | 49 | 36 | 24 |
| basket | 44 | 1,620 | 25 |

One ad hoc query waited 2.3 s.

## The check of the promises

Its scenarios can now run with shared processes, and four are for them alone. These passed with
their limits on waiting, once each unless a number is given: `shared`, `shared-disks` (2),
`shared-storm` (2), `shared-riot`, `healed`, `resized`, `planned`, `partial`, `large-packets`,
`one-port`, `wide`, `exhausted`, `rot`, `survivor`, `lossy`, `everything`, `foreign` and `stutter`.
They ran on three builds between the start and the end of this work, and found no bug. The four for
shared processes then passed again, on a new seed, with the changes to tasks and commits merged in.

## Handshakes

The [earlier change](health-traffic.md#what-each-change-gains) to X25519 had done nothing. The
library's server asks for P-384 whenever the caller has it, whatever the order of either's list, and
the caller then remembers that. A profile of a real gateway showed it. Nodes now have only X25519,
and a test looks at what is agreed. They also send no session tickets, which were always shown to
the wrong server.

## Memory

These are the workers' resident GB, and their most threads. 128 workers of 500 MiB ran 8 to a
process, with files in memory, under `bench day --profile wide --sale-lines 3000000 --carried 50`.

| | after the load | after all kinds of queries | threads |
| --- | --- | --- | --- |
| as it was | 8.5 | 12.8 | 3,066 |
| the same, without huge pages | 4.5 | 6.6 | 3,023 |
| two threads for each worker's large writes, and not seven | 9.6 | 11.5 | 2,631 |
| that, with 32 workers to a process | 8.7 | 9.9 | 2,393 |
| that, 8 to a process, with the C library's allocator | 1.2 | 1.4 | 2,308 |

**So sharing was not the cause.** The heap is about 1.3 GB. The rest is mimalloc's, which a shared
process gets because it has over 1 GiB. It keeps about 4 MB for each thread that has ever run at
once, and huge pages make all of that resident. A forced collection gave back only a quarter. On
the real machines a process of 16 had about 300 threads, and stayed within its limit.

A third of the threads had been started to relieve one that was about to open a file or read from
memory. Such a call now first asks the kernel whether it would wait. The case above then had 6.3 GB
and 1,808 threads, but on a machine with a load of 120. These runs had 64 workers on 16 quiet cores,
in turns, with 100 queries a second:

| | resident GB | threads | dashboards' p50; p99, in ms |
| --- | --- | --- | --- |
| before | 6.2, 6.6 | 1,229, 1,437 | 4.6; 37 and 5.1; 64 |
| after | 5.6, 5.3 | 1,075, 1,003 | 4.9; 24 and 4.6; 36 |

So the gain is about a sixth, and **the memory is still about four times the heap.** Beside
compilers, at a load of 165, the new code's queries waited several times as long as the old code's
in one run. We take that for the smaller share of the processor that fewer threads get. Without huge
pages the memory halves, but the feed then costs about a tenth more, so they stay.

A limit on a process's concurrent compactions was considered, and not built. Four machines of three
cores and 16 workers changed 12 million rows in a batch, and their dashboards' p99 was 34 to 51 ms.

### The quick allocator for small workers

Three systems of 8 workers, each in its own process, ran side by side, twice.

| | cores for 6,000 changes a second | cores for 100 queries a second | resident MB for each worker |
| --- | --- | --- | --- |
| the C library's | 1.06, 0.97 | 0.59, 0.54 | 26 |
| mimalloc | 0.93, 0.89 | 0.54, 0.49 | 186 |
| mimalloc without huge pages | 1.00, 0.99 | 0.51, 0.46 | 121 |

It saves a tenth of the processor, for 160 MB that no budget counts. A worker that is given less
than 1 GiB has been told to keep to it, so it keeps the C library's. Small workers get mimalloc by
sharing a process.
