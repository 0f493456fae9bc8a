# How does a report cost only what is new?

**The problem.** Reports over long periods read every row, unless the same plan had lately run with
the same labels. Cached aggregates are named by a plan and its broadcasts, so sixteen categories
made sixteen sets of entries, and a restart, a failover or one new product lost them all.
Incremental views could not hold a label, and only the copy that was read had their groups.

## Options

Only the second of each pair was built. The reasons are reasoned, not measured.

| question | option | why |
| --- | --- | --- |
| What does a group hold of a label? | the label, and a hash of the labels that its keys had | The planner must match the join, and prove that the query's side of it is the stored one, under filters, policies and `AS OF`. |
| | **one key of each class** | The query keeps its join. One loop over that very join's index proves the premise. A renamed category or a new price costs nothing. |
| Where are the files kept? | as segments, for the ordinary scan | A segment cannot have a group subtracted from, and its name belongs to the replicated state. |
| | **as sorted Arrow batches with LZ4** | A group's row costs more than a stored row, so a rollup needs eight rows for each. |
| Who chooses? | the gateway, in the catalog | It needs a commit for each choice, a way to tell workers the labels, and a tally across gateways. |
| | **each worker, from the definitions that plans carry** | Every worker sees every large scan, and has the labels in the query itself. |

A filter such as `category = 'x'` shows a worker only two classes. So classes are refined by each
lookup that they do not suit, and a rollup is made only when three queries in a row have agreed.

## Figures

Two workers of 2 GiB on four quiet cores, with files in memory. *Deep* has 125 million lines, 1,000
stores and 20,000 products, so each worker has the deep day's rows. *Wide* has 50 million lines,
20,000 stores and 200,000 products. A cell is the processor time of all nodes in ms, as the median
of ten queries with new periods, after thirty. Each is one series, and the two programs were run in
turn. Idle work and planning are included, and are most of any figure under 10. Answers were equal.

**The tally by itself.** The sales were read `AS OF` a moment ago, which no cache serves.
`forbid_result_reuse` would not do, since it also gives large lists another plan.

| report, of 49 days | deep: before | after | wide: before | after |
| --- | --- | --- | --- | --- |
| by category | 89 | 50 | 54 | 33 |
| by category and region | 111 | 76 | 60 | 48 |
| one category by region | 56 | 56 | 59 | 49 |
| by region, which lies in runs | 35 | 34 | 38 | 40 |

That is 5.9 ns a row for the first, against a floor of 1.3, so **the floor is not reached.** A
profile on a busy machine gave a fifth of the time to the lookup, a sixth each to unpacking the two
sums and to the tally, and two fifths to planning, threads and idle work. Two series just after a
start gave 137 and 63, while pages were still being cleared. The gain of one category by region is
from a quicker way to narrow runs.

**Automatic rollups, with every cache on.** The worst of the ten is in brackets.

| report | deep: before | after | wide: before | after |
| --- | --- | --- | --- | --- |
| by category | 31 (137) | 7.6 (8.0) | 51 (80) | 6.6 (8.0) |
| one category by region | 61 (73) | 9.2 (11) | 49 (56) | 7.6 (16) |
| by category and region | 33 (123) | 9.8 (11) | 72 (109) | 9.8 (11) |
| by region | 11 (16) | 7.6 (15) | 31 (43) | 6.1 (7.2) |
| one category, ever | 12 (809) | 7.3 (9.9) | 9.4 (328) | 9.9 (11) |
| stores ranked, over 228 days | 8.2 (14) | 13 (14) | 29 (40) | 35 (41) |

While the first two were still being made, their medians on the deep system were 20 and 22. The
ranking is a loss: a group for each day and store is more to read than a cached aggregate's group
for each store. The four rollups took 24 MB of a deep worker's 617.

**A day.** The deep system ran `bench day` for 25 s from a start, on six cores, with all 300 queries
a second and an eighth of the feed. It is one run each. Most of the rollups were made during it.

| | dashboard p50; p99, ms | report p50; p99 | ad hoc p50 | processor s |
| --- | --- | --- | --- | --- |
| before | 2.6; 9.1 | 12; 316 | 243 | 99 |
| after | 3.0; 14 | 6.4; 135 | 108 | 91 |

In that run one store's week had a rollup too, because the planner takes any store for the busiest.
A search finds most stores' rows sooner, so a suggestion now goes by the average value.

## Does the fuzzer find bugs in them?

`bench differential --miniature --reports --workers 4 --seed 2 --statements 1600` was run with each
of [nine planted bugs](trials/planted-rollup-bugs.patch). Without one, seed 1 had no difference, nor
had 8,276 statements of every kind with 120 kills.

| bug | wrong answers of 1,708 |
| --- | --- |
| classes are used though they do not suit | 92 |
| a removed key is not noticed; nor one that is added among others | 135; 19 |
| a new key is put in the first class | 200 |
| classes are used for a join that is no lookup, as with a key twice | 73 |
| rows are not added; not subtracted from a segment; not from a level | 108; 331; 373 |
| a period is tested only on a stretch's first segment | 15 |

A review by a model that had not written the code found no wrong answer in about 3,600 comparisons.
It found that a restart had every automatic rollup group the whole table, and that rollups which
nobody could use were kept up to date. So passes now keep to the periods that are asked for, and
stop after an idle hour.

## What was lost, and what stays

**Bundles are gone.** They also left out the keys that a query did not use, and levels do not. So a
long report by region reads a group for each day and store from a view by day and store. That was
not measured. A view by day and region now serves it.

**Cached aggregates, their ranges and stretches, adaptive indexes and excerpts stay.** They serve
what no rollup can: one product's day, one store's best sellers, and recent rows. [The late
day](late-day.md) has what they gain. The standard day was not run without them.

Moving one product makes the whole rollup again, and until then reports read rows. Making only the
segments whose range of keys has that product would seldom help, since most have all.

## The late and deep days

These are single runs from a restart, with a quarter of the rows and of the feed and all 300 queries
a second. Four workers, the gateway and the bench shared eight cores, while the others compiled. No
answer was wrong, and the tables matched.

**The late day is held from about its 13th second.** From then on, the slowest dashboard of a second
took 15 to 56 ms. Before that, 60 requests timed out, among them one product's day. That query
has no rollup, and searches 181 million rows until its adaptive indexes have been made. Five rollups
took 131 MB of the workers' 3,600.

**The deep day is not held.** In its second run dashboards took 18 ms at p50 and 220 at p99, and 129
requests timed out. The workers were short of processor time: long queries got 1.1 cores and need
about 4, and the profile was flat. Reading files was under a twentieth of it, so no queue for the
disk was built, though waits for the disk were not measured. Ten cores, on a busier machine, did no
better. Rollups took 250 MB of 3,300.

[A patch](trials/without-each-cache.patch) turns each of the older caches off. Its runs were swamped
by other programs, so **it is still unknown whether the standard day needs them,** and all stay.
What rollups cost the feed and the batch, and a worker's death on these days, were not measured.

### Profiles at `8c5037bc`

Both days ran once more for 24 s, straight after their loads, each with four workers on eight cores
of its own. The late one had 205 million lines. The deep one had 200 million on workers of 256 MiB,
in a tmpfs, so it read no disk. No answer was wrong.

| | late: first 8 s | late: seconds 14 to 22 | deep: seconds 14 to 22 |
| --- | --- | --- | --- |
| steady and heavy pools, in cores | 2.2 | 1.4 | 1.5 |
| quick pool | 0.9 | 1.7 | 0.9 |
| idle | 0.9 | 1.1 | 1.0 |
| making rollups, within the other lines or in passes | 0.2 | 0.6 | 0.2 |

The rest went to the feed, the gateway and the bench. The late day had 279 timeouts, and its backlog
was gone only in the 24th second. The deep day had 86, and a dashboard p99 of 218 ms.

**Neither has one cause that rollups could remove.** Long queries get under two of the eight cores,
and little of that makes rollups. On the deep day the system's allocator, which small workers use,
took about a tenth of all the time, and choosing compactions a sixtieth. A core is idle while
reports wait. [Core leases](core-leases.md) may be the reason, but that was not tested. Nothing was
changed for these days.
