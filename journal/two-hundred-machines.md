# The day on 200 machines

**The questions.** 32 cores cannot answer these, because they lack the round trips, the slow
machines and the 3,200 workers under load:

1. Do 3,200 workers in shared processes start in 30 s, and load 7.2 billion rows with no failure?
2. Where does the day's time go at that size, and what stops it from being held?

A rehearsal on 16 machines of 16 workers comes first. Each machine there has the rows and the
queries that it has at full size.

## Method

The machines were virtual, with 4 cores and 16 GiB, and the bench's had 8 cores at full size. Their
network was a tunnel that used those cores, with round trips of 2 to 4 ms. Other tenants took 0.4
of a core from the median machine, and up to 2.6 from the worst, for minutes on end. Nodes used
TLS. Each machine's 16 workers shared one process, and clusters had four workers.

[`scripts/machines.py`](../scripts/machines.py) sampled every machine in each second, and timed an
**empty request** from the bench's machine to all the workers' machines. A machine has *finished* a
phase when it has spent 95% of its processor time in it. Each figure is from one run, and waits are
p50; p99. The builds had the profile `timing`. No run gave a wrong answer.

## The first rehearsal, at `e243599f`

There were 16 machines and 4 gateways, with `--districts 32 --changes-per-second 4000`.

| load | dashboard, ms | report | basket | failed | cores of the median machine: busy; stolen |
| --- | --- | --- | --- | --- | --- |
| dashboards and the feed | 27; 694 | | 67; 1,287 | 0 | 0.9; 0.2 |
| everything | 40; 716 | 8,234; over 20 s | 124; 551 | 360 | 2.3; 0.3 |

Alone, each report took 0.1 to 0.3 s, and by their processor times the heavy queries need only 1.2
cores of each machine. We first suspected admission, but the queries were running, not queued. Four
machines had 1.5 to 2 cores stolen, and under half a core idle. Long work gets only what short work
leaves, so it crawled there, and every wide query waited for it.

## The first run at full size, at `e243599f`

There were 200 machines and 16 gateways. The seed was 72.

| phase | took | the limit | finished: half; 90%; the last | cores: computing; kernel and network; disk; stolen; idle | why the last were last |
| --- | --- | --- | --- | --- | --- |
| `up` | 19.6 s | about 2 s | 18.6; 19.2; 19.6 s | | All waited for the members of the council, who took 11 s to find each other. |
| `COPY` of 18 million rows | 33 s | 2 s | 31; 32; 33 s | 0.1; 0.3; 0.0; 0.3; 3.3 | There was no tail. Eight streams each wrote a few rows to all 9,600 slices. |
| making 3.2 billion sale lines | about 31 s | 4 s | 22; 26; 31 s | 1.0; 0.9; 0.0; 0.3; 1.7 | The last had 2 cores stolen. |
| making 4 billion stock rows | about 86 s | 5 s | 69; 74; 79 s | 0.7; 0.8; 0.0; 0.4; 2.1 | Workers of starved machines were evicted, and one machine was quarantined. Most machines then idled for 25 s. |

The cores are the median machine's. The limit of the start is a process's own start and an election.
That of a load is DuckDB's rate on the nightly batch, about a million rows for each core-second, on
the workers' 800 cores or on one core for each stream.

| 15 to 20 s of | request | p50; p99, ms | the limit | cores, as above | failed |
| --- | --- | --- | --- | --- | --- |
| dashboards, and a tenth of the feed | by key | 26; 136 | 8, in two rounds | 0.7; 0.6; 0.0; 0.5; 2.1 | 158 |
| | a store's day | 219; 671 | 95; 523 | | |
| | a product's day | 10,346; 17,928 | 95; 523 | | |
| | basket | 137; 579 | 40, in ten rounds | | |
| the whole day | by key | 95; 600 | 8 | 1.4; 1.2; 0.1; 0.4; 0.8 | 1,687, and 6,847 unsent |
| | a store's day | 731; 2,710 | 98; 266 | | |
| | a product's day; reports; ad hoc | over 10 s | 98; 266 | | |
| | basket | 3,043; 29,022 | 40 | | |

The limit of a wide query is the empty request to every machine. In the first load, half of the
machines answered it in 9 ms and 90% in 15, so nearly all of its 95 ms is the tail. Two machines,
each with 2.5 cores stolen, were last in 28 of 47 tries. A query that may use either copy of a slice
can beat that limit.

**The day was not held.** These were the causes, from the largest:

1. **Estimates went wild.** A worker had about six of the 20,000 stores, and the sample of one
   worker took ten regions for 12,327. Two dashboards and most reports then became shuffles from
   3,200 workers, and one report took over 8 s even alone. [Samples are now pooled](samples.md).
2. **A shuffle had a task for each worker.** One that moved two rows took 2.5 s of processor time.
3. **Messages.** The median machine sent 26,000 TCP segments a second, and a relay's 60,000. The
   kernel and the tunnel took nearly as much time as everything else.
4. **The slowest machines,** as in the rehearsal.
5. **The feed's ten rounds,** each of which waits for the slowest of its machines. It reached 39,700
   changes a second, and the busiest stores fell behind.

## The second rehearsal

This had pooled samples, a task for each process, early hedges, our own hash join, and health
checks by process. The machines were new ones, so the noise differs.

| load | dashboard, ms | report | basket | failed | cores: busy; stolen | the empty request |
| --- | --- | --- | --- | --- | --- | --- |
| dashboards and the feed | 22; 68 | | 77; 179 | 0 | 1.1; 0.5 | 12; 69 |
| everything | 28; 152 | 168; 12,713 | 78; 208 | 15 | 2.4; 0.5 | 13; 47 |
| everything, two minutes later | 52; 287 | 1,054; over 20 s | 130; 311 | 129 | 2.2; 0.9 | 26; 64 |

| alone, in processor seconds | first rehearsal | second |
| --- | --- | --- |
| the join with stock | 12 | 10 |
| distinct counts | 5.6 | 3.1 |
| categories; a category by region | 0.34; 0.35 | 0.22; 0.30 |
| best sellers | 0.24 | 0.08 |
| the scratch table's wait | 2 to 7 s | 0.4 s |

The join with stock was now half of the heavy work, and the first to time out.

## The second run at full size

**The question.** With right estimates, and tasks and health checks for each process, what now stops
the day on 200 machines? The rehearsals cannot say, since the first run's worst faults were not in
them.
