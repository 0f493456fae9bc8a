# Why had the standard day become slower, and what do its slowest dashboards wait for?

**The problem.** At `e243599f` the standard day [was
slower](reviews-after-f17cbbe9.md#the-day-beside-f17cbbe9) than at `f17cbbe9`. The reports' p99 had
doubled, and the day took 6% more processor time.

**How it was measured.** Release builds, in turn, on idle virtual machines of 32 cores, with `bench
day --profile box --duration 20s --patience 10s`. Each suspect had a switch. For 18 s of each run,
`perf` sampled all cores, and each thread's time running and queued was read from `/proc`.
Processor times are of those 18 s. Waits are in ms, for seeds 141, 142 and 143, one run each. No
answer was wrong in any run.

## The causes

| code | dashboard p99 | report p99 | categories p50 | steady pools, s | council, s |
| --- | --- | --- | --- | --- | --- |
| `f17cbbe9` | 30 \*, 15, 17 | 156, 156, 220 | 49, 43, 46 | 61, 65, 67 | 14, 15, 14 |
| `e243599f` | 24, 16, 23 | 283, 266, 417 | 90, 86, 79 | 71, 81, 82 | 19, 20, 19 |
| without the limit on costly queries | 24, 16, 18 | 264, 265, 326 | 94, 89, 83 | 78, 81, 81 | 19, 20, 19 |
| nor overlapping calls to the council | 24, 23 \*, 21 | 287, 329, 395 | 99, 92, 86 | 73, 85, 82 | 16, 15, 16 |
| nor dimension tables | 20, 19, 21 | 283, 256, 397 | 93, 89, 82 | 77, 82, 81 | 16, 16, 16 |
| nor shared processes (`f3f08916`) | 21, 19, 21 | 246, 232, 380 | 90, 80, 80 | 75, 79, 80 | 15, 15, 15 |

\* The cores waited 15 s for their host in this run.

**Our first guess, admission, was wrong,** and no symbol's time suggested lost inlining. So
link-time optimisation was not tried. One report, the categories, had doubled, and its profile
showed DataFusion's hash join where a lookup of labels was meant to be.

| cause | processor s, of about 360 | what was done |
| --- | --- | --- |
| The categories missed the lookup of labels | 10 to 16 | Fixed |
| Overlapping calls to the council | 3.5 | Kept. They gain nothing that we could see on one machine, and are for real networks. |
| Circuits, and the rest of shared processes | about 4, in pieces of under 1 | Kept |

The planner had [stopped grouping by product
first](dimension-tables.md#3-no-aggregate-beneath-a-lookup-of-few-labels), because a lookup is
cheaper. But a report's plan is reused, and so is compiled. A compiled plan gets its ordinary
operators back over a large scan, except beneath a cached aggregate, which does that itself once it
knows how many rows are left. It could do so only if nothing beneath it had been rewritten yet, and
a runtime filter always has been. So the compiled plan started, found too many rows, and fell back
to a hash join over inputs in which no broadcast could be recognized. Such an aggregate's operators
are now chosen beforehand.

**`EXPLAIN ANALYZE` hid it,** since its plans are never reused. On 30 million lines it showed 40
to 60 ms of processor time for a long period, while real runs averaged 190.

## The fix

The new code is `0c9e5131`, with the timers of [the trial](trials/spans-and-priorities.patch). It
also has the first changes for [tasks of processes](tasks-of-processes.md). The fix alone, on
`e243599f` with the higher priority described below, gave the categories 27 and 26 ms.

| code | dashboard p50 | its p99 | report p99 | categories p50 | basket p50 | whole run, processor s |
| --- | --- | --- | --- | --- | --- | --- |
| `f17cbbe9` | 3.8, 3.6, 4.1 | 19, 17, 23 | 137, 145, 242 | 47, 44, 46 | 9.1, 9.4, 11.2 | 757, 744, 781 |
| new | 3.7, 3.8, 4.0 | 19, 16, 20 | 95, 106, 126 | 29, 29, 26 | 9.2, 9.4, 9.8 | 762, 749, 762 |

## The slowest dashboards

The goal of 8 ms is missed. These are the steps of the new code's three runs:

| step | p50 | p99 |
| --- | --- | --- |
| a timestamp from the council, the feed's included | 0.9 to 1.0 | 8.9 to 9.9 |
| admission | 0.0 | 0.1 |
| opening a worker's views, with any wait for a commit | 0.0 | 1.0 to 1.1 |
| one worker's read of a few rows | 0.3 | 2.1 to 2.3 |
| one worker's quick task | 0.9 | 8.7 to 9.6 |
| the gateway's whole attempt at a store's day, on 16 workers | 3.2 to 4.9 | 13 to 21 |

So they wait for cores, at each of about ten wake-ups, and the slowest of 16 workers counts. The
threads that carry queries' messages spend longer queued than running. With almost no feed, the p99
was 7.7 ms and a timestamp's 1.9. With no heavy queries it was 11. (Each is one run, on a host that
took some time away.) The feed takes about 12 of the 20 busy cores, so it is what must get cheaper.

None of these was kept. A row with fewer runs has the last of the three seeds.

| change | dashboard p99 | price |
| --- | --- | --- |
| none | 19, 16, 20 | |
| quick threads at the commits' priority and time slice | **14, 15, 16** | In an overload of five times the queries, baskets' p99 went from 2 s to 11 s, and they fell behind. |
| the gateway's runtime hands its sockets over before each task | 23, 18 | |
| 4 ms in place, instead of 1 | 17 | Within the noise |
| 10 core leases, instead of 16 † | 15, 21 | Reports' p99 261, 497 |
| long queries in the idle class † | 12, 13 | Reports' p99 210, 354; ad hoc queries twice as slow at p99 |

† On `e243599f` with the fix, on another machine.

The higher priority is the best of these, if something else protects the commits in an overload.

## With rollups, our own join and the cheaper feed

These are release builds of `f17cbbe9` and `88d06e8e`, run alternately on a quiet machine of 32
cores for 20 s each. Waits are p50; p99, in ms. No answer was wrong, and no request failed.

| seed | code | the run's processor time, s | dashboard | report | ad hoc | basket |
| --- | --- | --- | --- | --- | --- | --- |
| 151 | old | 761 | 4.0; 21.9 | 24; 163 | 176; 1,477 | 9.9; 39 |
| 151 | new | 643 | 4.2; 22.1 | 11; 74 | 57; 554 | 9.1; 28 |
| 152 | old | 719 | 4.0; 27.5 | 22; 156 | 280; 1,811 | 11.1; 101 |
| 152 | new | 648 | 3.8; 26.4 | 11; 73 | 124; 736 | 8.7; 44 |
| 153 | old | 687 | 3.4; 19.9 | 23; 129 | 171; 832 | 8.8; 40 |
| 153 | new | 616 | 3.4; 18.8 | 10; 68 | 90; 448 | 7.9; 46 |

Heavy queries take half as long, and dashboards no less. The wide day ran for 60 s after each new
run, in four processes, and **was not held**:

| seed | failed; unsent | queries; changes a second | dashboard | report | basket |
| --- | --- | --- | --- | --- | --- |
| 151 | 1,958; 6,134 | 250; 44,270 | 25; over 10 s | 422; over 10 s | 1,559; 55,285 |
| 152 | 206; 1,833 | 285; 47,907 | 17; 7,600 | 339; over 10 s | 197; 42,995 |
| 153 | 347; 2,865 | 283; 47,959 | 17; 7,552 | 336; over 10 s | 228; 45,894 |

Each run took about 2,500 processor seconds with its load, so the cores seem to have been full. It
was not profiled.
