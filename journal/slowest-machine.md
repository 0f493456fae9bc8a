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
| its idle time, or its backlog | The same loop, and heavy queries fill every machine at once. Not built. |
| wall time over processor time, in its long tasks | It has no reading once it is avoided. Not built. |
| the time of a fixed computation | It would find slow processors, which the third run had: the same load took the median machine 70 s and the worst 100 s. But one loop may rank two models of processor wrongly, and we could not try it on real ones. Laggards remain for those. |
| **run time over run and stolen time, or the share of time in which a timer could fire, if that is less** | Neither depends much on the load. The timer covers quotas and pauses. |

In the third run's logs that speed was 0.96 on the median machine, under 0.76 on ten, and under 0.62
on five. Moving all of a machine's reads gives three peers a third more, so it breaks even at 0.75.
The thresholds are lower, at 0.55 to 0.7, since the other copies' caches are cold. The slices of a
pair of machines move together, because rollups are kept for such sets.

A gateway asks, rather than finding the figure in replies, since a machine that is avoided sends
none. That is one message a second to each machine.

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

STORM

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
real machines the network is a tunnel that needs the same cores, so a starved machine has such a link.

More patience with heartbeats would not help, since a connection also breaks after 1.5 to 2 s
without an acknowledgement. So the queue must be short. A socket between machines now holds half a
megabyte, or more if its round trips are long, where the kernel let it grow to four. And a machine
has one relay for each side of an exchange, where it had two, which halves the pages on their way
to it. That second change is counted in a test, and was not timed.

BULK

**`COPY` among 9,600 slices** had 32 batches in flight, in the order of the slices. So all eight
streams waited on the same four machines, 300 times over. It now has up to 512 if they are small, in
one scattered order. A random order would have made two loads of the same keys deadlock. That too
is only counted.

## What is left

- A machine's other copies are by default on three machines. If two of those four are slow, a sixth
  of their slices have no quick copy. `spread = "scattered"` would share a slow machine's reads among
  many, but a hedge would then be as many messages, and miss the rollups of whole sets.
- A stage that has begun stays where it is, and a speed takes about 3 s to fall.
- A write waits for both copies. A bulk write could leave a starved one behind, as it does a dead
  one: the load above was over three times as quick once that machine had been evicted.
- Only a laggard shows a slow processor, and a gateway that runs only stages finds none.
