# What a commit's messages and syncs cost

This follows [the earlier study of threads](threads.md). The machine was shared with builds
throughout, so the figures are processor times and counts, and each comparison was run alternately.
"Wake-ups" are the kernel's count of the times that a thread was given a core.

## Where the time went

At `c883f58`, with 16 workers, 1,000 baskets a second and no queries:

| threads | ms for each basket | wake-ups |
| --- | --- | --- |
| workers' commit threads | 5.1 | 48 |
| workers' threads that sync the log | 1.7 | 50 |
| the gateway | 1.8 | 18 |
| the council | 0.9 | 14 |

Half of it was in the kernel: 12% in `send`, 11% in writing and syncing the log, 7% in `epoll_wait`
and 6% in `futex`. Switching and waking threads, under whichever call, was about a quarter. No
function of ours stood out but the allocator's fast path, at 5%. An upload of 400 changes cost 46 ms
and 628 wake-ups, in much the same proportions.

A worker already had one log for all its slices, and one message for all the slices of a request.
What was paid needlessly was the hand-offs around each of those.

## Syncing the log

A trial program wrote 300 bytes into a prewritten file and synced them, 2,000 times. It was run
twice.

| how | processor µs | elapsed µs | sleeps |
| --- | --- | --- | --- |
| on another thread, as before | 88, 79 | 182, 166 | 4 |
| the same with `O_DIRECT` | 75, 75 | 156, 157 | 4 |
| **in place** | 40, 33 | 103, 103 | 2 |
| in place with `O_DIRECT` | 28, 35 | 86, 105 | 2 |
| asynchronous I/O with `O_DIRECT` | 27, 18 | 135, 110 | 1 |

The hand-off cost more than the sync. Asynchronous I/O looks best, but it moves the wait for the
flush to a kernel thread, whose time this does not count, and it needs aligned writes that bypass
the cache which catch-up reads. Syncing in place has a second gain: messages that arrive meanwhile
wake nobody, and share the next sync.

So a worker's commit thread now syncs the log itself, after letting its other tasks send the entries
to the standby. That is safe only because nothing else needs the thread:

- Reads by key moved to the thread that serves queries, so no dashboard waits for a disk.
- If recent syncs have averaged over 0.4 ms, they go to another thread again. One sync of 13 ms is
  enough for that. A disk that hangs without warning now stops the commit thread, and its worker is
  evicted as stuck and not as slow.
- A worker on a crowded machine has one thread for everything, and never syncs in place. Nor does
  the council, since every snapshot would wait for it.

The limit was 2 ms at first, and the other figures here were taken with that. But a statement waits
behind the sync in progress at each worker that it visits, and at `box` all the logs share one disk.
On a machine that ran nothing else, that disk was 94% busy, with 5,400 flushes a second:

| limit | basket p50 / p99, ms |
| --- | --- |
| never in place (the host was noisy in this run) | 21 / 575 |
| **0.4 ms** | 13.5 / 93; 11.7 / 69 |
| 2 ms | 19 / 180 |

In the small stampede below, two runs with each limit showed no difference beyond the noise.

## Sending a message

A call went through a queue to its connection's task, which on a gateway often meant waking a
thread. That task also polled five other futures for each frame. Now a caller that finds the
connection idle writes its own frame, and the rare events have a task apart. After 32 frames in
quick succession a thread queues the rest, so that a request to 3,200 workers is still sent by all
threads.

With the debug builds, whose own code is slower:

| | ms for each basket | wake-ups |
| --- | --- | --- |
| `09d2f33` | 11.0, 9.8 | 137, 116 |
| callers write their own frames | 10.2, 10.4 | 146, 137 |
| and the log is synced in place | 8.9, 7.4 | 93, 81 |

The first change alone is within the noise here. The gateway's share fell from 2.2 and 2.0 ms to 1.9
and 2.0.

Services also share connections now, by *channel*. A gateway had up to seven with each worker, and
has at most five. This is counted from the code.

## The stampede

The feed in `stampede` had fallen from 46,000 changes a second to 25,000, and the single commit
thread was suspected. If that is the cause, then giving the thread a larger share, and changing
nothing else, should bring the feed back. We ran a quarter of the stampede on eight cores: 4
workers, 375 analysts, 10 million sale lines and 12,500 changes a second, for 12 s, with debug
builds.

| | changes/s | basket p50, ms | queries/s |
| --- | --- | --- | --- |
| `09d2f33` | 9,237; 7,773 | 2,930; 6,320 | 1,628; 1,298 |
| with the changes above | 10,358; 11,039 | 1,120; 773 | 1,501; 1,545 |
| and queries' threads 5 nicer | 11,903; 11,826 | 130; 153 | 1,467; 1,297 |
| and 9 nicer | 11,860; 12,011 | 77; 66 | 1,226; 1,104 |

The suspicion was right. With equal shares, each worker's one commit thread competed with five
threads for queries, and got less of a core than the feed needs. What the feed gains, the queries
lose, since the cores are full either way. We chose 7. A process cannot raise its own priority
without a privilege, so it is the other threads that are lowered. The price is that another program
in the same scheduling group now takes more from queries than it did.

We ran it again later with release builds, which by then also had single-visit additions and no
witness. Of 12,500 changes a second on offer:

| | changes/s | basket p50, ms | queries/s |
| --- | --- | --- | --- |
| `09d2f33` | 7,897; 6,218 | 5,500; 8,600 | 875; 727 |
| with everything | 12,021; 11,964 | 55; 32 | 647; 688 |

## What did not help

`38e4542` tried two things, and `18d8390` removes them. In one, a primary put off its own
sync. In the other, the allocator kept freed blocks and reused the latest first. The three debug
builds ran at the same time, so that they met the same noise.

| | ms for each basket | ms for each upload |
| --- | --- | --- |
| neither | 11.8, 10.7 | 33.7 |
| the deferred sync | 12.2, 10.6 | 34.0 |
| the kept blocks | 12.3, 10.5 | 33.3 |

The wrapper that counts allocations is about 1% of a profile, so it is not why small requests had
seemed 12% dearer. Nor could we find that loss: a point read cost 0.345 ms at `c883f58`, 0.321 at
`09d2f33` and 0.293 at `47f63bb`.

## What is left

The aim was a third of the processor time, and it was missed. These are release builds, and
`47f63bb` includes single-visit additions. PostgreSQL had a synchronous standby.

| processor ms | `c883f58` | `47f63bb` | PostgreSQL |
| --- | --- | --- | --- |
| a basket, from 4 clients | 13.1 | 7.2 | 0.86 |
| an upload of 400 changes | 46 | 29 | not run |
| pgbench's simple-update, 64 clients | 1.87 | 1.53 | 0.36 |
| pgbench's tpcb-like, 64 clients | 2.66 | 2.28 | 1.09 |

In the same order, simple-update ran at 2,006, 2,853 and 10,642 transactions a second, and tpcb-like
at 2,799, 2,786 and 3,995. On a shared machine those rates are only a rough guide.

A basket's profile is now flat. Writing and syncing logs is 21%, `send` 12%, `epoll_wait` 7%, and
finding and applying rows 12%. The gateway has 18% in all, and the council 14%. In pgbench the
gateway's largest items are the reply to the client and running the plan, each 5% of the total. An
upload needs an estimated 256 messages before its settlement. So a further large gain has to come
from visiting fewer workers, and not from a cheaper visit.
