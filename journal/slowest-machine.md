# The slowest machine

**Problem.** A wide query waits for the slowest of its machines. Among 200 real ones under load, an
empty request took 9 ms for half of them, 15 ms for nine in ten, and 95 ms for the last. Two or
three had most of their cores taken by other tenants, for minutes at a time. A task was hedged only
when its worker ignored a probe, or after eight times as long as the others and at least 64 ms.
Stages cannot be hedged at all.

## The first options

| | cost | |
| --- | --- | --- |
| ask both copies of everything | twice the workers' time, and no more messages | No wait at all, but 32 cores cannot afford it, and it does nothing for stages. Not built. |
| **hedge a straggler early** | up to a tenth more tasks | It hides a machine that is late for a moment. |
| **avoid a process that keeps losing to its hedges** | a third more work for each of three peers | It also protects stages, and costs no message. |
| have machines report their stolen time | none | It misses a slow network or disk, and hosts that do not say. [Built later](#machines-tell-their-speed). |
| let tasks steal slices from each other | a protocol between copies | Not built. |

A task is hedged once it has taken 1.5 times as long as three quarters of the others, and 3 ms more.
That is only among several machines, since on one the other copy has the same cores. It is also only
for work of up to a second, since the budget counts tasks and not their size.

A process is judged by whether its hedge *wins*, and not by being late. A process with more rows to
read is late too, and so is a peer that has just taken over cold slices. Avoiding those would only
move the trouble round the cluster. A laggard is tried again after 2 s, and after twice as long each
time that it fails, up to 32 s. Each gateway judges for itself.

## Figures

Eight loopback machines of 16 workers, one process each, on 16 quiet cores, with the day's mix at
half its rate of queries. One process was stopped for 30 ms in every 50. These are single runs of
12 s. *Before* also lacks [tasks for whole processes](tasks-of-processes.md), and the two ways were
not measured apart. Waits are p50; p99, in ms.

| | dashboard | report | ad hoc | timed out |
| --- | --- | --- | --- | --- |
| before, with no slow machine | 6.6; 1,723 | 25; 2,432 | 206; 2,039 | 0 |
| before | 80; 2,902 | 892; 7,977 | 2,378; 6,274 | 5 |
| after, with no slow machine | 5.4; 42 | 18; 237 | 137; 431 | 0 |
| after | 6.2; 46 | 20; 327 | 182; 716 | 0 |

On 16 real machines, with other changes too, dashboards beside the feed went from 27; 694 to 22; 68.
An empty request to every machine took 12; 69 in that run.

## Machines tell their speed

Laggards are found by each gateway for itself, from its own hedges. With 36 gateways each sees three
wide queries a second, and tries a laggard again every few seconds with whatever comes next, which
may be a stage of the largest join. So we built the option that the table above had passed over.

| what a machine tells | |
| --- | --- |
| cores that are stolen | No. Time is stolen only from a core that wants to run, so the figure falls once work has been moved, and the work comes back. Reasoned. |
| its idle time, or its backlog | The same loop, and heavy queries fill every machine at once. [Added later](#saturated-machines-shed-reads), with a cure for both. |
| wall time over processor time, in its long tasks | It has no reading once it is avoided. Not built. |
| the time of a fixed computation | It would find slow processors, which the third run had: the same load took the median machine 70 s and the worst 100 s. But one loop may rank two models of processor wrongly, and we could not try it on real ones. Laggards remain for those. |
| **run time over run and stolen time, or the share of time in which a timer could fire, if that is less** | Neither depends much on the load. The timer covers quotas and pauses. |

In the third run's logs that speed was 0.96 on the median machine, under 0.76 on ten, and under 0.62
on five. Moving all of a machine's reads gives three peers a third more, so it breaks even at 0.75.
The thresholds are lower, at 0.55 to 0.7, since the other copies' caches are cold. The slices of a
pair of machines move together, because rollups are kept for such sets.

A gateway asks, rather than finding the figure in replies, since a machine that is avoided sends
none. That is one message a second to each machine.

## Saturated machines shed reads

In [the fourth run](two-hundred-machines.md#the-fourth-run-at-full-size) some machines had 0.3 cores
idle where the median had 1.9, and little stolen. They kept all their reads.

| | |
| --- | --- |
| time a fixed computation | It finds two of those four machines. The others had no known cause. Not built. |
| a speed that is a function of idle time | Moving the reads brings the idle time back, and so the reads. Reasoned. |
| steps that each gateway keeps for itself | Gateways would differ by a step for good, and both copies would need the cache. Not built. |
| **steps that the machine keeps, with a wide gap between shedding and taking back** | A gateway's question carries the median of idle time, so it costs no message. |

A machine sheds a step after 5 s with under 20% of its time idle, if the median has 20 points more.
It takes one back only after 20 s in which it was as idle as the median. A step multiplies the
measured speed. We first had it only cap that speed, but a peer that the reads of a starved machine
had saturated would then have come to seem as slow, and sent them back.

In a model of 3,000 slow machines, 14 still went to and fro, since one step spanned the whole gap.
So the wait before a step back doubles with each relapse, up to 320 s. The runs below lacked that.

We replayed the machines' samples through the rule, without its effects. In the fourth run's first
day 21 of 194 machines would have shed, the two worst after 9 s. In the fifth run's, 3 of 200 would.

Four loopback machines had three quiet cores each, and another program took about half of one
machine's. There were 300 queries a second, with four times the heavy ones, measured for 25 s after
25 s. Waits are p50; p99, in ms.

| gateways | | dashboard | report | ad hoc |
| --- | --- | --- | --- | --- |
| 12 | before | 2.7; 18 | 7.2; 81 | 88; 1,390 |
| | after | 2.5; 12 | 6.2; 77 | 76; 677 |
| | before | 3.1; 17 | 8.5; 112 | 98; 1,040 |
| | after | 3.0; 20 | 7.8; 118 | 111; 857 |
| 1 | before | 2.4; 24 | 6.3; 199 | 84; 1,320 |
| | after | 2.1; 10 | 5.3; 65 | 72; 565 |

In the first pair the slow machine's workers went from 1.1 cores to 0.4 within 20 s, and stayed
there. It was then idle for 30% of its time, against 9 to 20%. Only the ad hoc queries' tail gained
in every pair.

With one gateway, laggards had already moved most of the reads. With 12, each sees too few queries
for that, as at full size. Under a light load, with a third of the slow machine idle, both programs
gave dashboards a p99 of 7 ms. It has not run on real machines.

## Hedges fed on themselves

In the third run one machine lost 1.9 cores for 12 s. It and its three peers then used 2.0 cores
each where others used 1.1, until the load stopped. Wide dashboards took 2.8 s. Three things fed it:

- The budget was a tenth of *all* tasks, so the four could have every task doubled.
- A task was hedged to peers that were just as late.
- A worker was suspect after 10 ms, which was about the usual round trip under load. Single workers'
  slices then moved back and forth, and each suspect had a task to itself.

The best evidence that a peer has time is that it has just answered its own part of the same query,
and that costs no message. So a hedge now goes only to such peers. A process may have three hedges
in vain and then one in 16 tasks, and among machines suspicion takes 150 ms. Only the last sixteenth
of the tasks are hedged early, so that those which are a little late leave the budget to the latest.
That also bounds the work, so the limit of a second is gone.

To make the storm small, 32 loopback machines ran the day's queries, and the four of one group had
one core between them. These are single runs of 15 s on 16 cores, with waits as p50; p99 in ms. The
second column has 500 queries a second, with half the share of heavy ones.

| dashboards | 300 a second | 500 |
| --- | --- | --- |
| `ba73b2f1` | 7.3; 701 | 458; 2,570 |
| speeds, and early hedges for the last tasks only | 15; 1,180 | 19; 1,200 |
| `75bb52a1`, with the rules above | 5.9; 75 | 6.1; 135 |

The last row also has cheaper reports, joins and dashboards, and the group is near its limit,
where small savings count for much. So the rules' own share is not known. A review then found that a
process which hung but answered probes was never hedged again once its allowance had gone. A task
that is eight times as late is now exempt from it. No test reaches that, or the rule about peers.

## Long work had two cores of four

"Long work gets only what short work leaves" was a wrong guess. It got less: [core
leases](core-leases.md) kept it to two threads on a machine of four cores, and those were preempted
or robbed for part of the time. So heavy queries timed out beside 1.7 idle cores.

These are four loopback machines of four cores, each with the rows of one at full size, and with
four times the heavy queries. The gateway and the bench shared those cores. *Slowed* has one process
stopped for 65% of the time, in spells of about 20 ms. Each row is one run of 15 s, with p99s in ms.

| | dashboard | report | ad hoc | timed out | slowed: dashboard | report | ad hoc | timed out |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `ba73b2f1` | 39 | 1,040 | over 10 s | 9 | 171 | 1,580 | over 10 s | 9 |
| speeds; demotion by query | 26 | 691 | 7,730 | 0 | 28 | 1,450 | over 10 s | 11 |
| **and three leases** | 20 | 186 | 1,710 | 0 | 45 | 990 | 4,970 | 0 |
| and four | 50 | 390 | 1,440 | 0 | 762 | 2,270 | 9,500 | 0 |

The second row has two changes, which were not measured apart. A task used to leave the steady pool
after 300 ms of its own, so a join with eight tasks and threads on a machine never did. Now a
query's tasks count together, and leave after 100 ms on four cores. At the day's own rate this rig
is too light to tell: `ba73b2f1` had 16 ms for dashboards, and 24 when slowed.

## A machine falls silent, and returns

On the same rig with twice the heavy queries and 4,000 changes a second, one machine was paused for
8 s, killed and started again. No request failed. These are single runs, in ms.

| | dashboard: p99; in the worst 10 s | slowest in the silence | report p99 | ad hoc p99 | longest stall of commits |
| --- | --- | --- | --- | --- | --- |
| `ba73b2f1` | 27; 51 | 69 | 205 | 2,010 | 1,500 |
| speeds, with a gradual return; three leases | 22; 23 | 51 | 120 | 843 | 1,690 |

The first row's worst 10 s began before the fault, so this shows no gain from the gradual return.

## Bulk writes

**Why live workers were evicted.** The logs of the runs that had evictions were not kept, so this is
a reproduction and not proof. Stopping a process for 80% of the time, in spells of 240 ms, evicted
nobody. A thin link with a long queue gave both symptoms at once: all 16 workers were evicted for
silence, and their machine was quarantined for losing packets. The queue had 6 MB, or 1.7 s. On the
real machines the network is a tunnel that needs the same cores, so a starved machine has such a
link.

More patience with heartbeats would not help, since a connection also breaks after 1.5 to 2 s
without an acknowledgement. So the queue must be short. A socket between machines now holds half a
megabyte, or more if its round trips are long, where the kernel let it grow to four. And a machine
has one relay for each side of an exchange, where it had two, which halves the pages on their way
to it. That second change is counted in a test, and was not timed.

**This shortens the queue, but did not end the evictions.** These are single loads of eight
machines, one of them behind a thin link, on a busy host. It was evicted in all four.

| the link | longest queue, MB: before | after |
| --- | --- | --- |
| 30 Mbit/s | 10.3 | 2.3 |
| 60 Mbit/s | 16.7 | 6.4 |

An exchange has a connection from every machine, so no limit on one bounds their sum. That needs a
window for each receiver, which narrows as its round trips grow. It was not built.

**What the real machines' logs say.** The fourth and fifth runs were thought to have evicted 38 and
6 copies in the load. But 16 of the 38, and all 6, were evicted as `up` ended, before any load. The
reason, where it was kept, was "refuses connections", which by the code a worker also gets between
registering and answering pings. The slices were empty, so we left that alone. The other 22 were one
event between two machines, each with 1.2 to 1.8 cores stolen, 4 s into a shuffle. Their other peers
evicted nobody, and no connection broke. The logs that we fetched lack the reason.

So we infer round trips of 0.7 to 1.5 s. They come from the exchange more than from replication:
a machine asks for 16 MB of pages at once, and those two moved 10 to 30 MB a second. Other replies
excused a heartbeat only if one came in every quarter of a second, and at such round trips each
lane brings one in a second.

| | |
| --- | --- |
| a window for each receiver | A pull may wait long for its producer, so a window needs a time limit against deadlocks, and then slows loads that are short of the processor. Eight machines cannot show that cost. Not built. |
| more patience for all heartbeats during a bulk write | A silent machine would then hold up small writes for over 3 s. |
| **patience by the link's own latest round trips, during a bulk write** | A quick link gets none. It ends at 2 s, like the excuse by other replies. |

[`bulk_load.py`](../tests/storms/bulk_load.py) loads 6 million rows on nine machines, with one
behind a thin link. The host was busy.

| the link | copies evicted in each run: before | after | the load, s: before | after |
| --- | --- | --- | --- | --- |
| 25 Mbit/s | 12; 0; 48 | 0; 0; 0 | 50; 14; 18 | 14; 14; 15 |
| 15 Mbit/s | 78 | 48, by quarantine | 13 | 8 |

*After* also has [the patience with busy readers](bugs/busy-reader-loses-its-connections.md).

Those runs went by the slowest of five round trips. A review found that one pause could then put off
an eviction past the promised 3 s, and that a rollup's pass counted as a bulk write. It now goes by
the second slowest, and only for writes.

At 15 Mbit/s the machine is left behind either way, and the load is the quicker for it.

**The batch** of 80 million rows took 4.3 s on the four machines, and 11.6 s with one stopped for
60% of the time. Bulk writes keep to [half of the cores](pacing-the-batch.md) for the sake of reads,
which a starved machine no longer has. So we [gave them all of its
cores](trials/bulk-on-starved-machines.patch). In one run on a busy host the batch then took 10.2 s,
and the p99 of small writes beside it rose from 88 ms to 840, and that of dashboards from 19 to 941.
It was dropped.

**`COPY` among 9,600 slices** had 32 batches in flight, in the order of the slices. So all eight
streams waited on the same four machines, 300 times over. It now has up to 512 if they are small, in
one scattered order. A random order would have made two loads of the same keys deadlock. That too
is only counted.

## What is left

- A machine's other copies are by default on three machines. If two of those four are slow, a sixth
  of their slices have no quick copy. `spread = "scattered"` would share a slow machine's reads
  among many, but a hedge would then be as many messages, and miss the rollups of whole sets.
- A stage that has begun stays where it is, and a speed takes about 3 s to fall.
- A write waits for both copies. A bulk write could leave a starved one behind, as it does a dead
  one. On the thin link, 18 million rows took 32 s before the eviction, and 54 million 8 s after.
- A slow processor that still has a fifth of its time to spare shows only as a laggard.
- If one slice's reads alone saturate a machine, they may change copies every few minutes.
- A queue that grows to over a second before any heartbeat has felt it still evicts its machine.
