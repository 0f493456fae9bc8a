# Where the processor time goes under mixed load, and how threads are scheduled

**Problem.** At `box` the baseline (`c50fd27`) kept 25 of 32 cores busy. A dashboard needs about 3
ms of processor time along its longest path, and had a p99 of 70 to 100 ms. A basket took 20 ms or
more without waiting for any lock.

**How we knew.** The kernel counts each thread's time running and time queued
(`/proc/*/task/*/schedstat`). *Protocol* threads run locks, replication and commits, and queries run
in the quick, steady and heavy [priority pools](priority-pools.md). In one run:

| threads | running, in cores | queued | wake-ups a second |
| --- | --- | --- | --- |
| workers' protocol | 10.2 | 13.2 | 162,000 |
| gateway's protocol | 2.1 | 2.8 | 15,000 |
| quick pools | 2.6 | 5.6 | 29,000 |
| steady and heavy pools | 4.4 | 16.7 | 28,000 |

The feed takes half of all processor time. A basket touches ten slices and causes about 116
messages: 36 to lock, 48 to prepare on two copies and a witness, 6 to decide, 18 to deliver the
outcome and release its record, and 8 for timestamps. No function stands out in the profile, and two
fifths of it is system calls. At half the rate the feed still took 85% of the processor time,
because fewer messages then share each wake-up. So the cost is in waking threads, which is expensive
in a virtual machine. Most of a request's time goes on its dozen waits for a core.

**Method.** The machine was shared with other work, and its speed changed twofold from minute to
minute: one binary gave a dashboard p99 of 21 ms and then of 49. So whatever could be switched in a
running system was switched every 0.6 s within one run, while a probe timed sample requests. Builds
were compared by running them side by side. Candidates were then run alternately on a machine that
ran nothing else, though its host was busy too.

## Tried

| change | result | kept |
| --- | --- | --- |
| shorter time slices for protocol and quick threads, so that they preempt | dashboard p99 25 and 43 ms before, 27 and 25 after | yes, on weak evidence |
| a read asks the gateway about a prepared transaction at once, not after 1 ms | not measured alone | yes |
| a transaction's outcome goes to the standby together with the next log entry | 9 calls fewer for each basket, of 66 | yes |
| small sets of positions are edited in place | applying an entry: 11% of the protocol's time, then 8% | yes |
| [reports skip the quick pool](priority-pools.md) | quick pool 3.8 cores, then 2.5 | yes |
| each quick thread has a runtime to itself; [sums in arrays](dense-aggregates.md) | workers' quick pools 2.3 cores, then 1.6 | yes |
| long queries yield to the kernel each half millisecond | probe's p98 26 ms, then 22; but see the end | no |
| jemalloc | 6.39 cores against 6.26, two fifths less memory, slower waits in both runs | no |
| code aligned for huge pages | this kernel did not map it so | no |
| `O_DIRECT` for the log | in a trial program, 490 µs a sync against 680, for half the processor time | no: catch-up reads those files through the page cache |
| protocol threads in the real-time class | basket p50 10 ms, but 20 cores for the protocol, and dashboard p99 59 ms | no |
| one protocol thread for each worker | 3 cores saved, and baskets twice as slow | no |

## Pinning looked best, and was not

Commit `83d8db7` has three more experiments, behind `UNDERSTUDY_TRIAL`, and `e1a3978` removed them.

- *Divided* gives a worker two runtimes of one thread each, for its work as a primary and as a
  standby, so that neither thread wakes the other to steal work.
- *Pinned* keeps those threads on two cores of their own.
- *Idle* puts reports in the kernel's idle scheduling class.

We switched the last two within one run, with divided threads:

| | dashboard probe, p50 / p98 ms | commit probe |
| --- | --- | --- |
| neither | 10.9 / 21.6 | 22.7 / 68 |
| idle | 10.0 / 20.8 | 21.3 / 50 |
| pinned | 9.7 / 20.2 | 17.7 / 45 |
| both | 9.2 / 18.7 | 16.5 / 33 |

We then made whole runs of 30 s, alternately, twice each (p99 in ms):

| | dashboard | report | changes/s |
| --- | --- | --- | --- |
| **two threads that share all work** | 370, 56 | 4,883, 1,186 | 31,124, 47,371 |
| the same, pinned | 55, 112 | 1,097, 2,018 | 47,954, 48,217 |
| divided | 84, 72 | 2,545, 1,823 | 46,869, 47,261 |
| divided, pinned | 339, 264 | 5,274, 7,392 | 33,118, 37,964 |
| divided, pinned, idle | 133, 80 | 28,708, 20,227 | 42,844, 45,728 |

The virtual machine's host was taking cores away during these, most of all in the first run. Our
reading is that a pinned thread cannot leave a core that has been taken, and a divided one has
nobody to take over its work. The probe had also hidden what the idle class does to reports. Nothing
beat the plain arrangement by more than the noise, so the simplest stays.

## What it all came to

The changes together gave less than their separate results had promised. [Alternately with the
baseline](earlier-benchmarks.md#alternately-with-the-baseline), `e1a3978` had a dashboard p99 of 40
to 66 ms against 56 to 78, which is within the noise. It applied a little more of the feed, but
still not all of it. Its reports were 2.5 to 4.6 times slower at p99, and the machine was just as
busy. Reports had lost their first 5 ms in the quick pool, and also gave up their core every half
millisecond. The yielding has since been removed, because runs without it had a report p99 of 1.1 to
2.0 s, against 1.3 to 3.2 s. That was not measured alone.

## A second attempt, after the real cause was found

The dashboards had been [waiting for commits](deciding-commits.md), not for processors. With that
fixed, the feed's processor time still limits baskets. Commit `ab332c0` has six ideas behind
environment variables, and `216b910` has tidier forms of four. Each row below ran once in each of
three rounds, on a machine that ran nothing else. The feed is all baskets, and no variant kept up
with it, so a basket's p50 measures the backlog as well.

| | cores busy | dashboard p50, ms | its p99 | basket p50 | thousand changes/s |
| --- | --- | --- | --- | --- | --- |
| two threads that share all work | 25.6, 25.3, 25.4 | 14.8, 11.8, 11.2 | 52, 39, 41 | 762, 76, 78 | 39, 42, 42 |
| and logs written with `O_DIRECT` | 25.1, 25.0, 25.6 | 14.3, 9.9, 11.6 | 47, 39, 44 | 160, 53, 99 | 40, 44, 41 |
| and Unix sockets | 24.6, 24.7, 25.0 | 10.9, 9.8, 10.8 | 41, 38, 41 | 70, 55, 70 | 43, 44, 43 |
| and acknowledgements of outcomes are batched (A) | 24.7, 25.1, 24.9 | 10.6, 9.8, 10.1 | 42, 41, 40 | 61, 57, 64 | 43, 44, 43 |
| A, and the outcomes themselves are batched | 25.7, 24.5, 25.1 | 14.1, 8.8, 9.9 | 49, 35, 36 | 150, 46, 54 | 39, 45, 44 |
| A, and four gateway threads | 25.4, 25.3, 25.4 | 14.0, 11.2, 12.1 | 51, 43, 43 | 211, 68, 99 | 39, 44, 42 |
| A, and one thread for commits, one for queries (B) | 23.6, 23.7, 23.0 | 8.6, 8.1, 7.9 | 37, 33, 36 | 82, 72, 83 | 42, 43, 42 |
| B, polling every 400 µs, and less often while busy | 22.6, 22.2, 23.0 | 7.8, 7.5, 8.4 | 37, 35, 41 | 43, 47, 57 | 45, 44, 44 |

The last looked best, so the next three rounds removed its parts one at a time, under the mixed
feed. That machine's host was short of cores, taking up to 1.3 away on average.

| | dashboard p99, ms | report p99 | basket p50 |
| --- | --- | --- | --- |
| all of it | 64, 43, 50 | 1,221, 307, 959 | 88, 41, 50 |
| without the timed polling | 41, 42, 46 | 293, 212, 248 | 43, 34, 35 |
| without Unix sockets | 36, 34, 37 | 326, 273, 330 | 42, 32, 33 |
| without `O_DIRECT` | 39, 42, 30 | 969, 413, 259 | 49, 39, 27 |
| long queries kept to half the cores | 43, 59, 33 | 265, 403, 221 | 50, 64, 32 |
| and everything else to the other half | 75, 103, 101 | 199, 386, 338 | 135, 313, 97 |
| reports at niceness 19 | 31, 46, 42 | 423, 1,082, 286 | 31, 48, 26 |
| reports in the idle class | 35, 34, 28 | 3,882, 4,607, 1,718 | 35, 45, 24 |

The first row always ran first, which may count against it. Still, taking any of the three away cost
nothing that we could see, and each is code to maintain. **Only the division of threads stayed**
(`f4fda95` removed the rest): it alone lowered the dashboards' wait and the processor time in every
round. It separates commits from queries, whereas the division that failed above separated a
worker's two roles in one commit.

Neither trial included an overload, and that was a mistake. In [a later
stampede](benchmarks-before-c70c74a5.md#other-loads) the feed made 25,000 changes a second, where it
had made 46,000. The division is the first suspect, and should be run against two shared threads
under that load.

Two guesses were wrong. Batching the acknowledgements of outcomes gained nothing, since one sync
already releases them together with that of the next prepare. And a Unix socket saves the network
stack but wakes the sender whenever its bytes are read.

## What is left

A basket still makes about 35 hops between threads, one after another, and each takes 0.2 to 1 ms on
a busy virtual machine. Only fewer messages will change that. Two ways have not been built:

- **No witness for a prepare.** The council is now on every commit's path, and could record each
  slice's position in the same entry. That would save a fifth of the messages and a third of the
  log's writes, at the price of a second way to prove that a disk is current.
- **Key locks that are not logged** would save a sixth of the messages and a round trip in each
  statement. But a new primary would have to collect the locks from every gateway before granting
  any.

A user can do more with one clause. Stock that is `DISTRIBUTED BY (store_id)` puts a basket on two
slices instead of ten. In adjacent runs on the shared machine (`--stock-by-store`, before the
council decided commits), basket p50 and p99 fell from 35 ms and 9.4 s to 13 and 126 ms.

## The idle class, at the third attempt

Both of those ways have since been overtaken by a shorter commit path, and queries have become
cheaper. Yet the dashboards' p99 stayed at about 35 ms while their p50 halved. We had guessed that
it would fall with their processor time, and it did not. With reports and ad hoc queries left out of
the day it was 11 ms, so the tail was a wait for cores that reports held, however nice their threads
were. Linux treats a core as free for a waking thread only if it runs nothing but the idle class.

We first changed the threads of a running system from outside, in three alternated runs of 15 s at
`37b9e0f` (p99 in ms):

| | dashboard | basket | report |
| --- | --- | --- | --- |
| as it was | 105, 35, 79 | 498, 39, 40 | 1,110, 298, 330 |
| short queries at niceness 0 | 32, 31, 24 | 234, 87, 60 | 473, 307, 283 |
| no huge pages | 76, 106, 57 | not kept | not kept |
| the steady pool and flushes in the idle class | 28, 20, 24 | 30, 31, 30 | 548, 470, 461 |

Flushes must not starve, so `87d52a6` moves only the steady pool. It then ran alternately with
`fe1aba2` and `c883f58`, for 20 s with seeds 51 to 53:

| | dashboard | basket | report | ad hoc |
| --- | --- | --- | --- | --- |
| `c883f58` | 40, 35, 36 | 5,640, 2,620, 1,450 | 369, 161, 238 | 2,820, 1,460, 1,520 |
| `fe1aba2` | 32, 32, 41 | 287, 40, 65 | 245, 160, 259 | 2,310, 1,270, 1,320 |
| **the steady pool in the idle class** | 16, 14, 13 | 30, 25, 27 | 390, 243, 494 | 2,350, 1,110, 1,320 |

We kept it, because the dashboards' wait matters most. It costs reports 1.5 to 1.9 times their p99,
where the earlier attempts cost ten times. We think that the difference is the cores that cheaper
commits now leave free, and that is also the risk. Reports now share what is left equally with ad
hoc queries, and get almost nothing on a machine that is full. In one round the host took about
eight cores away: the variants in the idle class then had a report p99 of 2 to 10 s and a dashboard
p99 of 71 to 474 ms, and did not hold the feed. This arrangement has not been measured in a
stampede, beside a hostile user, or beside other programs.
