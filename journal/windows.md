# What does a dashboard's visit to a process cost?

**Problem.** A wide dashboard cost 0.11 to 0.15 ms of processor time for each worker, against a goal
of 0.04. [On 200 machines](two-hundred-machines.md), half of the quick pool's time was in reading a
few rows: 36 µs for each slice, which had about 460 rows of the day. That profile was flat. A visit
passes zone maps, an adaptive index's demand, a directory and five blocks, through about eight
lookups in the block cache, and nearly every step misses the processor's cache.

**Method.** Four processes of 16 workers had the rows, the dashboards and the feed of four machines
of the full size: `bench day --profile wide --sale-lines 64000000 --carried 200 --heavy-share 0
--changes-per-second 1000`. They had 16 cores, while the machine's other 16 were compiling. Each
figure is from 8 s of one run, in the profile `timing`.

## The options

| | lasts until | |
| --- | --- | --- |
| a flat copy of a slice's visible rows of the period | its next write or commit | Those come 50 times a second on the standard day. It also serves no reader that has a commit to undo or to learn. |
| **a flat copy of its segments' versions of the period** | a part is added or removed | Visibility is worked out only for a segment in which some row passes. Recent rows are read as before. |
| pointers from a segment to its cached blocks | | It saves only the lookups, which are an eighth. |

Only the second was built, as a [window](../crates/storage/src/read/window.rs). Two smaller changes
came with it, and were not measured apart. The visibility of recent rows is worked out only once one
has passed the filter, and the arrays of a run's tail are kept until it changes.

| cores | before | after |
| --- | --- | --- |
| reading the rows | 0.64 | 0.33 |
| the quick pools in all | 0.90 | 0.60 |
| the threads that carry queries, with reads by key | 0.28 | 0.29 |
| ms for each worker of each wide dashboard | 0.14 | 0.105 |

**The goal of 0.04 is missed.** A fifth of these dashboards ask for a past period, which seldom
recurs and gets no window. Opening 48 views takes 0.008 ms a worker, running the plan 0.008, and the
messages and hand-offs about 0.025.

## A third of the dashboards were planned for each run

That profile also showed the gateway binding and optimizing prepared statements, for a fifth of its
time. On 200 machines, 30% of the time in bounded reads had been for pushback, which a compiled plan
does not use there. We had taken that for the warming up of 36 gateways.

A generic plan is kept only if it reads the same rows as the custom plan for its first values. The
optimizer turns `BETWEEN d AND d` into an equality, and the generic plan's filter had it as a range.
So if a gateway's first store dashboard was of one day, as most are, the plan was rejected for good.
A range of one value is now an equality in every filter.

| 200 runs of such a query, on 4 workers and 5,000 rows | plans made | median ms, in two tries |
| --- | --- | --- |
| before, if the first was for one day | about 200 | 4.4; 2.1 |
| before, if the first was for four days | 3 | 1.0; 0.9 |
| after, if the first was for one day | under 8 | not timed in that profile |

The figures for windows, above, were both taken with this fault.

Earlier figures for the day's dashboards are of one kind or the other, by their seeds.

## The wide day

Halved for 16 cores, at `ba73b2f1`, it used 11.2 of them and left 3.2 idle. The feed was held, but
dashboards queued for 4.5 s, since admission let only four wide ones run at once.

| | cores |
| --- | --- |
| the workers' threads for commits | 4.6, of which sending 0.5, and waiting and switching 0.6 |
| the threads that hand them their messages | 0.8, half of it in waking them |
| the quick pools | 1.6, of which bounded reads 0.8 |
| long queries, with their transfers and writes | 1.5 |
| the gateway; the council | 1.7; 0.6 |

At `75bb52a1` the same run was held, on 10.0 cores, with dashboards at 4.6 ms and 48 at p99. That
has windows and fewer packets, but also new admission, rollups and a cheaper feed. It still sent
71,000 packets a second, against 67,000. Each is one run of 26 s.

## One way to ask

Pushback, glances, direct tasks and aggregators were to become one request, and **have not.** Among
shared processes a plan that recurs now does take one request to each, and no aggregator below 512
of them. Pushback is left with plans that run once, and with lone workers, for which [it was
measured](pushback.md). Nothing was deleted, since we did not measure those again.
