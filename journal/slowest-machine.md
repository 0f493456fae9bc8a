# The slowest machine

**Problem.** A wide query waits for the slowest of its machines. Among 200 real ones under load, an
empty request took 9 ms for half of them, 15 ms for nine in ten, and 95 ms for the last. Two or
three had most of their cores taken by other tenants, for minutes at a time. A task was hedged only
when its worker ignored a probe, or after eight times as long as the others and at least 64 ms.
Stages cannot be hedged at all.

## The options

| | cost | |
| --- | --- | --- |
| ask both copies of everything | twice the workers' time, and no more messages | No wait at all, but 32 cores cannot afford it, and it does nothing for stages. Not built. |
| **hedge a straggler early** | up to a tenth more tasks | It hides a machine that is late for a moment. |
| **avoid a process that keeps losing to its hedges** | a third more work for each of three peers | It also protects stages, and costs no message. |
| have machines report their stolen time | none | It misses a slow network or disk, and hosts that do not say. Not built. |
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

## What is left

- A machine's other copies are by default on three machines. If two of those four are slow, a sixth
  of their slices have no quick copy.
- A gateway that runs only stages never finds a laggard, since it hedges nothing.
- Reads by key are hedged after a fixed 20 ms, and do not avoid laggards. Writes cannot.
