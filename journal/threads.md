# Where the trading day's processor time goes, and how threads are scheduled

**Problem.** At `box` the baseline kept 25 of 32 cores busy. A dashboard needs about 3 ms of processor time along its longest path,
and had a p99 of 70 to 100 ms. A basket took 20 ms or more without waiting for any lock.

**How we knew.** The kernel counts each thread's time running and time queued (`/proc/*/task/*/schedstat`). In one run:

| threads | running, in cores | queued | wake-ups a second |
| --- | --- | --- | --- |
| workers' protocol | 10.2 | 13.2 | 162,000 |
| gateway's protocol | 2.1 | 2.8 | 15,000 |
| quick lanes | 2.6 | 5.6 | 29,000 |
| steady and heavy lanes | 4.4 | 16.7 | 28,000 |

The feed is half of everything. A basket touches ten slices and causes about 116 messages: 36 to lock, 48 to prepare on
two copies and a witness, 6 to decide, 18 to resolve and forget, and 8 for timestamps. The profile is flat. Two fifths of it
is system calls, and half the feed's rate still took 85% of its processor time, because messages then share fewer wake-ups. So
the cost is in waking threads, which is dear in a virtual machine, and a request's time is mostly its dozen waits for a core.

**Method.** The machine was shared with other work, and its speed changed twofold from minute to minute: one binary gave a dashboard p99 of 21 ms and then of 49. So
whatever could be switched in a running system was switched every 0.6 s within one run, under a probe. Builds were compared by running
them side by side. Candidates were then run alternately on a machine that ran nothing else, though its host was busy too.

## Tried

| change | result | kept |
| --- | --- | --- |
| shorter time slices for protocol and quick threads, so that they preempt | dashboard p99 25 and 43 ms before, 27 and 25 after | yes, on weak evidence |
| a read asks the gateway about a prepared transaction at once, not after 1 ms | not measured alone | yes |
| an outcome goes to the standby with the next entry | 9 calls fewer for each basket, of 66 | yes |
| small sets of positions are edited in place | applying an entry: 11% of the protocol's time, then 8% | yes |
| [reports skip the quick lane](lanes.md) | quick lane 3.8 cores, then 2.5 | yes |
| each quick thread has a runtime to itself; [sums in arrays](dense-aggregates.md) | workers' quick lanes 2.3 cores, then 1.6 | yes |
| long queries yield to the kernel each half millisecond | probe's p98 26 ms, then 22; but see the end | no |
| jemalloc | 6.39 cores against 6.26, two fifths less memory, slower waits in both runs | no |
| code aligned for huge pages | this kernel did not map it so | no |
| `O_DIRECT` for the log | in a trial program, 490 µs a sync against 680, for half the processor time | no: catch-up reads those files through the page cache |
| protocol threads in the real-time class | basket p50 10 ms, but 20 cores for the protocol, and dashboard p99 59 ms | no |
| one protocol thread for each worker | 3 cores saved, and baskets twice as slow | no |

## Pinning looked best, and was not

Commit `83d8db7` has three more, behind `UNDERSTUDY_TRIAL`; `e1a3978` removed them. *Divided* gives a worker two runtimes of one thread,
for its work as primary and as follower, so that neither wakes the other to steal. *Pinned* keeps them on two cores of their own.
*Idle* puts reports in the kernel's idle class. Switched within one run, with divided threads:

| | dashboard probe, p50 / p98 ms | commit probe |
| --- | --- | --- |
| neither | 10.9 / 21.6 | 22.7 / 68 |
| idle | 10.0 / 20.8 | 21.3 / 50 |
| pinned | 9.7 / 20.2 | 17.7 / 45 |
| both | 9.2 / 18.7 | 16.5 / 33 |

Then whole runs of 30 s, alternately, twice each (p99 in ms):

| | dashboard | report | changes/s |
| --- | --- | --- | --- |
| **two threads that share** | 370, 56 | 4,883, 1,186 | 31,124, 47,371 |
| the same, pinned | 55, 112 | 1,097, 2,018 | 47,954, 48,217 |
| divided | 84, 72 | 2,545, 1,823 | 46,869, 47,261 |
| divided, pinned | 339, 264 | 5,274, 7,392 | 33,118, 37,964 |
| divided, pinned, idle | 133, 80 | 28,708, 20,227 | 42,844, 45,728 |

The host was taking cores away during these, most of all in the first run. Our reading is that a pinned thread cannot leave a core that
has been taken, and a divided one has nobody to take over its work. The probe had also hidden what the idle class does to reports. Nothing
beat the plain arrangement by more than the noise, so the simplest stays.

## What it all came to

Less than the parts promised. [Alternately with the baseline](../docs/benchmarks.md#alternately-with-the-baseline), `e1a3978` had a dashboard p99 of
40 to 66 ms against 56 to 78, which is within the noise. It made a little more of the feed, and still not all. Its reports were 2.5 to 4.6 times
slower at p99, and the machine was just as busy. Reports had lost their first 5 ms in the quick lane, and also gave up their core every half millisecond.
The yielding has since been removed, because runs without it had a report p99 of 1.1 to 2.0 s, against 1.3 to 3.2 s. The result has not been measured.

## What is left

Only fewer messages and syncs will change the picture. Not logging key locks would save 18 of a basket's 116 messages and a round trip in each
statement, but a new primary would then have to collect the locks from every gateway before granting any. That has not been tried.

A user can do more with one clause. Stock that is `DISTRIBUTED BY (store_id)` puts a basket on two slices instead of ten. In adjacent runs
on the shared machine (`--stock-by-store`), basket p50 and p99 fell from 35 ms and 9.4 s to 13 and 126 ms, and dashboard p99 from 31 to 24 ms.
We expected the protocol's processor time to fall fourfold, and it fell only from 13.9 cores to 10.8. Each worker's log still syncs
back to back, whatever it holds, and that with its wake-ups was then about three tenths of the cost. It is the next thing to try.
