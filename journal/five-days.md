# Five days instead of one

**The problem.** The standard day lasts a minute, holds all its data decoded in memory, and has 16
workers and short lists of stores. The grocer's real day does none of these, so a change could win
on the benchmark and lose in use. The late, deep and wide days each take one of those comforts away,
and the crowded day takes away the pause between queries.
[The benchmarks](../docs/benchmarks.md#the-work) define them. The older profiles generate the same
rows and requests as before, so earlier figures stay comparable.

## How they are generated

- **Late.** History is a series of *rounds*, each one pass over the stores, with one for each day.
  Today gets thousands more, so that its 720 million lines are mixed as a feed would have left them.
  They are loaded with the feed's share of mistakes: a quantity of the wrong sign, or extra lines of
  nothing. One `UPDATE` and one `DELETE` then mend those, and every answer is still known. This
  takes minutes and not eight hours, but does not leave the segments of millions of small commits.
- **Deep.** A billion lines are loaded on workers of 256 MiB. The machine could cache every file, so
  every 3 s the bench drops all but the logs with `POSIX_FADV_DONTNEED`, which needs no privileges.
- **Wide.** 20,000 stores with 200,000 products each would be 4 billion rows of stock. To keep the
  20 million of `box`, products are ranked by popularity and cut into 1,000 bands, and a store
  carries one product of each. The first 500 bands hold one product each, so every store has the
  best sellers.

## The runs

Each series had an idle virtual machine of its own, with 32 cores (AMD EPYC) and 128 GB. The
programs ran alternately. In the first four series old is `c70c74a5`, and the new bench drove both,
with `--program`. In the later ones each ran its own bench. Waits are in ms, one figure for each
run.

### First series: new is `7b8eec1c`

`bench day --profile box --duration 20s --patience 20s`, with seeds 61, 62 and 63. *Flat* is the new
program with [short and long queries](resources.md#threads) both at niceness 7, as in the old. Every
run held the load, with no wrong answer and no failed request.

| | old | new, flat | new |
| --- | --- | --- | --- |
| dashboard p50 | 8.1, 5.0, 6.5 | 5.9, 5.6, 6.2 | 5.8, 4.3, 5.2 |
| dashboard p99 | 282, 81, 89 | 91, 108, 122 | 49, 40, 45 |
| report p99 | 1,202, 201, 276 | 263, 206, 329 | 334, 157, 213 |
| ad hoc p99 | 2,856, 1,036, 1,034 | 1,356, 1,050, 1,149 | 1,631, 863, 950 |
| basket p99 | 1,527, 75, 209 | 178, 200, 176 | 296, 111, 153 |
| upload p99 | 189, 78, 101 | 112, 127, 111 | 133, 100, 114 |

The old program's first run is an outlier: its cores waited 20 s in all for the host's, against 3 s
in the second. The niceness accounts for all of the dashboards' gain. Without it the new program was
slower than the old in the other two pairs, by a third.

**The wide day collapses on both.** This is `bench day --profile wide --seed 63 --duration 10s
--patience 10s`, run once. No answer was wrong, and the tables matched at the end.

| | old | new |
| --- | --- | --- |
| queries a second, of 300; changes, of 50,000 | 128; 36,199 | 145; 33,361 |
| requests that timed out; never sent | 2,251; 983 | 1,970; 3,030 |
| dashboard p50; p99 | 2,545; 11,190 | 1,698; 10,976 |
| basket p99; upload p99 | 18,174; 964 | 19,379; 2,786 |

`8c754d80` stopped the product dashboard from being planned as a shuffle among all workers. It was
not timed by itself, and it is not enough to hold this day.

### Second series: new is `e3a0844b`

The days lasted 20 s, with `--patience 20s`, and the night had a tenth of the history. The seeds
were 71, 72 and 73. No answer was wrong and no request failed. For lack of time the old program ran
only with the first two seeds, and its prepared day only with the first. The host was busy during
the first round: the cores waited 350 s for it under the old program and 73 s under the new, against
at most 5 s later. So only the second round is a fair pair.

| | old | new |
| --- | --- | --- |
| prepared: dashboard p99 | 863 | 33, 40, 46 |
| prepared: report p99; basket p99 | 3,063; 16,017 | 134, 178, 305; 99, 80, 157 |
| text: dashboard p99 | 205, 72 | 57, 39, 44 |
| text: report p99; basket p99 | 746, 286; 8,505, 84 | 291, 183, 335; 450, 84, 109 |
| the batch, million rows a second | 19.9, 24.2 | 18.0, 23.5, 21.9 |
| dashboard p99 in the night's run | 24, 14 | 20, 26, 11 |
| TPC-H at scale 5, geometric mean | 78, 62 | 69, 63, 60 |
| its first query | 215, 229 | 272, 285, 295 |

So the reshaping of the upper layers shows no cost in TPC-H's mean. The batch was 10% and 3% slower
in the two pairs, which is within its spread. TPC-H's first query was a quarter slower in both, and
the cause is unknown.

**A worker's death.** Each is one run of `--profile box --seed 71 --duration 30s --fault kill`, in
that first round. The worker is started again 10 s before the end. No answer was wrong, no request
failed, and the tables matched.

| | new, `day` | old, `stampede` | new, `stampede` |
| --- | --- | --- | --- |
| serving again after | 1.3 s | 4.3 s | 4.3 s |
| queries; changes, a second | 305; 50,178 | 786; 48,934 | 852; 46,539 |
| never sent | 0 | 0 | 1,105 |
| dashboard p99; in the worst 10 s | 77; 98 | 1,426; 1,451 | 1,661; 1,692 |
| report p99; basket p99 | 431; 1,033 | 41,782; 11,463 | 39,183; 24,053 |

The old program passes too, so this run is no evidence for the cure of its collapse. The new one
answered more queries and fell further behind with the feed.

**The late and deep days collapse.** Each ran once, on the new program only, with `--duration 10s
--patience 10s`. No answer was wrong. All failures but one in each were timeouts. That one was not
recorded, and the final tables were not compared.

| | late, seed 73 | deep, seed 72 |
| --- | --- | --- |
| loading | 103 s | 96 s |
| queries a second, of 300; changes, of 50,000 | 143; 33,104 | 272; 35,638 |
| requests that failed; never sent | 2,156; 4,681 | 301; 2,069 |
| dashboard p50; p99 | 634; 10,529 | 32; 9,914 |
| basket p99; upload p99 | 19,582; 2,302 | 19,236; 1,245 |

### Third series: new is `b360584d`

`bench day --profile box --duration 20s --patience 10s`, with seeds 91, 92 and 93. Every run held
the load, with no wrong answer and no failed request. In the first round the cores waited 56 s for
the host under each program, in 86 s of the old and 413 s of the new, against at most 4 s later.

| | old, prepared | new, prepared | old, text | new, text |
| --- | --- | --- | --- | --- |
| dashboard p50 | 5.4, 5.1, 5.1 | 3.1, 3.3, 3.3 | 5.1, 5.1, 5.4 | 3.9, 3.5, 3.4 |
| dashboard p99 | 119, 106, 118 | 12.1, 16.2, 14.8 | 104, 122, 143 | 17.9, 14.9, 14.4 |
| the same, in the worst 10 s | 192, 134, 167 | 12.2, 18.7, 15.1 | 110, 163, 167 | 21.3, 16.7, 15.1 |
| report p99 | 394, 467, 469 | 163, 259, 200 | 299, 506, 606 | 228, 384, 199 |
| ad hoc p99 | 1,054, 1,566, 1,497 | 744, 1,688, 1,861 | 876, 1,668, 1,651 | 812, 1,653, 1,725 |
| basket p99 | 2,005, 151, 129 | 29, 38, 29 | 78, 288, 215 | 42, 36, 28 |
| upload p99 | 72, 127, 88 | 46, 49, 42 | 86, 119, 102 | 46, 53, 40 |

The dashboards' p99 is 6 to 10 times lower in each pair. That of ad hoc queries did not improve.
Everything below ran once, on the new program only.

**The wide, late and deep days are still not held.** They had `--seed 91 --duration 10s --patience
10s`, in that first round. The two with a worker's death had `--profile box --seed 92 --duration 30s
--fault kill`. No answer was wrong, and every request was sent. Only the text of each run's first
failure was kept, and each was a timeout. The final tables matched, except that the deep day's were
again not compared.

| | wide | late | deep | `day`, a death | `stampede`, a death |
| --- | --- | --- | --- | --- | --- |
| queries; changes, a second | 221; 43,062 | 183; 49,219 | 287; 49,669 | 296; 49,595 | 865; 49,889 |
| requests that failed | 157 | 1,171 | 247 | 0 | 0 |
| the first of them | category by region | chain today | best sellers | | |
| dashboard p50; p99 | 40; 8,945 | 22; 10,003 | 8.1; 886 | 3.6; 17.1 | 11; 592 |
| its p99 in the worst 10 s | | | | 19.0 | 604 |
| report p50; p99 | 8,705; 10,002 | 10,001; 10,004 | 10,001; 10,003 | 22; 270 | 28,369; 40,380 |
| ad hoc p50; p99 | 10,001; 10,002 | 10,001; 10,002 | 10,001; 10,002 | 168; 1,663 | 32,905; 40,810 |
| basket p99; upload p99 | 13,454; 582 | 126; 139 | 814; 119 | 37; 55 | 3,508; 171 |
| serving again after | | | | 1.0 s | 1.3 s |

The late and deep days now hold the feed, but most of their reports and ad hoc queries time out.

**The batch** changed 27.4 million rows a second, with the dashboards' p99 at 9.2 in that run.
**TPC-H** at scale 5 had a geometric mean of 47.0, and DuckDB 2.0.0 had 51.5. Its worst ratio was
that of the first query, 120 against 36.

**Analysts' queries** ran on eight cores, with one timed run each, while the scans below were
loading on eight others. The geometric mean of the 84 ratios was 2.44 for waits and 2.25 for
processor time, and every answer agreed. This build lacks [ordered aggregates in
columns](ordered-aggregates.md). The worst were:

| query | Understudy | DuckDB | ClickHouse | ratio |
| --- | --- | --- | --- | --- |
| subqueries: not in | 2,060 | 9.8 | 22 | 209 |
| numbers: comparison | 96 | 6.2 | 13 | 15.5 |
| order: deep page | 968 | 77 | 63 | 15.4 |
| numbers: ratio of each row | 149 | 12 | | 12.7 |
| numbers: rounding | 125 | 9.9 | 14 | 12.7 |
| dates: zones | 137 | 100 | 12 | 11.8 |
| aggregates: ordered list | 4,498 | 384 | | 11.7 |
| joins: either key | 436 | 558 | 39 | 11.2 |

For 98 queries of TPC-DS at scale 1 the means were 1.31 and 1.24, and the worst were queries 39
(7.0), 51 (6.5) and 24 (5.2). Query 78 differed from DuckDB and has no ratio. Its first differing
row rounds 23/40 to two places, which is 0.58 here and 0.57 in DuckDB's floating point. The script
compares no rows after the first that differs.

**The scans gave no figure.** `compare_scans.py --millions 500 --runs 3`, on eight cores, was
stopped after 750 s. It had written its one Parquet file, and was still in Understudy's `COPY`. How
the time divided between the two, and whether the `COPY` was advancing, was not recorded. A later
run of 200 million lines, on eight busy cores, took 175 s to write the file. Its `COPY` advanced
steadily, and was unfinished after 150 s. So it is slow rather than stuck.

### Fourth series: new is `00d18f2c`

The standard day had the commands and seeds of the third series. Every run held the load, with no
failed request and none wrong of its 7,368 to 7,654 answers, and the tables matched. In the three
rounds the cores waited 125, 20 and 1 s for the host under the old program, in about 85 s each, and
65, 6 and 1 s under the new, in about 205 s with its late day. So the third is the fairest pair.

| | old, prepared | new, prepared | old, text | new, text |
| --- | --- | --- | --- | --- |
| dashboard p50 | 6.8, 5.8, 5.4 | 3.7, 4.0, 3.4 | 5.7, 6.1, 5.4 | 4.2, 3.8, 3.6 |
| dashboard p99 | 246, 111, 148 | 15.6, 17.3, 14.9 | 118, 218, 147 | 19.3, 19.9, 14.7 |
| in the worst 10 s | 306, 131, 199 | 15.8, 19.3, 15.5 | 125, 265, 197 | 21.4, 25.9, 16.0 |
| report p50 | 34, 27, 29 | 22, 23, 21 | 29, 33, 29 | 23, 23, 21 |
| report p99 | 789, 512, 757 | 191, 220, 165 | 395, 1,084, 573 | 203, 204, 152 |
| ad hoc p50 | 236, 227, 229 | 186, 196, 193 | 222, 248, 218 | 194, 180, 189 |
| ad hoc p99, in s | 1.59, 1.67, 2.34 | 1.45, 2.15, 1.52 | 1.11, 2.17, 1.67 | 1.49, 1.65, 1.84 |
| basket p50 | 19.3, 13.4, 11.5 | 10.1, 10.1, 8.7 | 13.7, 14.4, 11.2 | 10.3, 9.4, 8.5 |
| basket p99 | 2,624, 265, 69 | 51, 50, 28 | 253, 562, 115 | 40, 60, 28 |
| upload p50 | 25.8, 19.5, 17.3 | 15.6, 15.4, 14.1 | 20.0, 21.0, 17.2 | 15.9, 14.7, 13.5 |
| upload p99 | 127, 124, 68 | 64, 68, 46 | 86, 154, 92 | 51, 73, 44 |

The dashboards' p99 is 6 to 16 times lower in each pair, and 10 in the third round. That of ad hoc
queries again did not improve. The feed made 49,129 to 50,469 changes a second under the old program
and 49,143 to 50,438 under the new, where `b360584d` made 49,092 to 50,443.

**The standard day shows no clear gain over `b360584d`,** which was not run beside it. The p99 of
text reports is lower with each seed. Those of dashboards, uploads and most baskets are higher in
the first two rounds and about level in the third. The old program too was mostly slower here than
in the third series, so the machine may account for that.

**The late day is still not held,** even with [its own changes](late-day.md). It ran on the new
program only, as in the third series. No answer was wrong, and every request was sent. All failures
but one in each run were timeouts. That one was not recorded, and the final tables were not
compared, unlike in the third series. Probably reading them back outlasted the patience of 10 s.

| | seed 91 | seed 92 | seed 93 |
| --- | --- | --- | --- |
| queries; changes, a second | 246; 48,856 | 245; 49,361 | 235; 50,282 |
| requests that failed; answers checked | 583; 4,029 | 641; 3,800 | 887; 3,696 |
| the first failure | category by region | product today | product today |
| dashboard p50; p99 | 12; 10,002 | 19; 10,002 | 21; 10,002 |
| report p50; p99 | 10,001; 10,006 | 10,001; 10,004 | 10,001; 10,003 |
| ad hoc p50; p99 | 8,829; 10,003 | 10,001; 10,002 | 10,001; 10,005 |
| basket p50; p99 | 24; 899 | 31; 975 | 21; 399 |
| upload p50; p99 | 38; 261 | 43; 245 | 34; 175 |

It answers more queries than the third series' 183 a second, but the feed waits longer: the p99 was
126 for baskets and 139 for uploads. These runs cover only the first 15 s after loading, so they do
not say whether the day is held once its indexes and caches exist. The other days were not run.

### Fifth series: `ba73b2f1` and `d4653c99`

The seeds were 811, 812 and 813. The host was busy during the first pair, and a little during the
second's old run. [An earlier pair](standard-day-regained.md) of this period has its own page.

| | old | new |
| --- | --- | --- |
| standard day: dashboard p99 | 141, 45, 16 | 119, 16, 13 |
| standard day: failed | 0, 0, 0 | 0, 0, 0 |
| wide day: failed | 2,047, 26, 5 | 806, 0, 42 |
| wide day: dashboard p99, in s | 29, 2.3, 1.1 | 14.6, 0.76, 1.3 |
| wide day: basket p99, in s | 68, 40, 21 | 68, 31, 28 |

**The wide day was not held** by either, in any run.

### Sixth series: the late and deep days, on `f17cbbe9` and `8c5037bc`

These had `--duration 60s --patience 10s`, and the seeds 901, 902 and 903. Each began 5 s after its
load, which took 69 to 92 s. The host was quiet: the cores waited under 4 s for it in each 350 s. No
answer was wrong. A wait of 10 s is a timeout.

| late | old | new |
| --- | --- | --- |
| queries a second | 286, 288, 290 | 296, 296, 297 |
| changes a second | 49,992, 50,071, 49,985 | 50,017, 50,065, 49,992 |
| failed, of about 18,000 queries | 1,245, 1,024, 851 | 541, 429, 424 |
| dashboard p50 | 17, 15, 20 | 7.6, 7.5, 7.4 |
| dashboard p99 | 10 s, 10 s, 7.7 s | 10 s, 10 s, 10 s |
| its p99 for one product today | 10 s, 10 s, 10 s | 10 s, 10 s, 10 s |
| for the chain today | 10 s, 10 s, 10 s | 399, 10 s, 10 s |
| for a store's day | 10 s, 10 s, 1,765 | 684, 444, 390 |
| for a receipt | 79, 101, 104 | 82, 70, 86 |
| report p50 | 3,977, 2,372, 4,369 | 23, 25, 23 |
| report p99 | 10 s, 10 s, 10 s | 2,894, 10 s, 10 s |
| ad hoc p50 | 9,523, 9,877, 9,961 | 170, 364, 215 |
| basket p50 | 20, 19, 21 | 13, 13, 13 |
| basket p99 | 654, 603, 1,051 | 1,099, 1,497, 717 |
| upload p99 | 164, 143, 190 | 127, 111, 98 |

**The late day is not held.** Most reports are now quick, and half as many requests time out. But
over one dashboard in a hundred still does, and the baskets' p99 was worse in two pairs of three.
Every request was sent, and the tables matched. The runs do not say when in the minute the timeouts
came.

| deep | old | new |
| --- | --- | --- |
| queries a second | 276, 277, 279 | 290, 286, 291 |
| changes a second | 47,693, 48,092, 47,157 | 48,120, 48,155, 48,533 |
| failed | 1,181, 1,142, 1,132 | 642, 747, 558 |
| never sent | 1,805, 2,161, 3,015 | 1,963, 1,757, 320 |
| dashboard p50 | 27, 23, 31 | 19, 18, 17 |
| dashboard p99 | 3,383, 2,048, 3,479 | 273, 435, 225 |
| the same, in the worst 10 s | 7,457, 3,542, 4,874 | 408, 776, 278 |
| report p50 | 10 s, 10 s, 10 s | 2,454, 7,707, 2,070 |
| ad hoc p50 | 10 s, 10 s, 10 s | 10 s, 10 s, 10 s |
| basket p50 | 74, 71, 122 | 60, 57, 50 |
| basket p99, in s | 29, 31, 36 | 27, 27, 24 |
| upload p99 | 571, 595, 608 | 326, 348, 286 |

**The deep day is not held.** No dashboard times out any more, but most ad hoc queries and many
reports do. The baskets fall behind on both programs, which the runs of 10 s had hidden. Every
failure was a timeout, but for one in the new program's second run, whose tables were not compared.
Its text was not kept. Probably reading them back outlasted the patience.

### Seventh series: the peers, beside `c83256be`

The seeds were 904, 905 and 906, and the commands are in [the
benchmarks](../docs/benchmarks.md#the-peers). The cores waited 5 to 23 s for the host in each run of
three to five minutes. No answer of the days or of TPC-H was wrong, and no request of the days
failed.

| the day, with a fifth of the history | PostgreSQL 15, at read committed | Understudy |
| --- | --- | --- |
| changes a second | 38,982, 40,757, 44,500 | 49,932, 50,004, 50,237 |
| dashboard p50 | 61, 37, 23 | 3.2, 3.2, 3.2 |
| dashboard p99 | 3,583, 4,720, 3,116 | 8.9, 9.3, 8.9 |
| report p99 | 5,081, 5,737, 5,634 | 26, 27, 26 |
| ad hoc p99 | 27,825, 25,848, 24,723 | 183, 179, 182 |
| basket p99 | 31,392, 26,859, 21,951 | 17, 18, 19 |
| upload p99 | 5,160, 5,783, 2,939 | 26, 28, 30 |

| `pgbench`, transactions a second | PostgreSQL 15, serializable | Understudy |
| --- | --- | --- |
| `simple-update` | 19,684, 17,834, 20,826 | 7,339, 7,449, 7,160 |
| `tpcb-like` | 250, 237, 292 | 4,688, 4,824, 4,587 |

**PostgreSQL's `tpcb-like` is no fair figure.** It retried 97% of its transactions, and gave up 8 to
9%. This server had only large buffers and its standby, without the bench's settings for predicate
locks. One that was [measured earlier](benchmarks-before-c70c74a5.md#pgbench) made 5,487. The cause
was not sought.

| TPC-H at scale 10 | DuckDB 2.0.0 | Understudy |
| --- | --- | --- |
| geometric mean | 77, 81, 70 | 67, 63, 62 |
| query 1 | 59, 67, 56 | 140, 97, 104 |
| query 18 | 202, 188, 182 | 319, 303, 340 |
| query 10 | 208, 196, 186 | 79, 89, 81 |

The three scripts ran at the same time, each on eight cores of its own. These are Understudy's waits
over the faster of DuckDB 2.0.0 and chdb 4.6.0:

| | geometric mean | of processor time | the worst |
| --- | --- | --- | --- |
| 84 analysts' queries | 1.43, 1.47, 1.46 | 1.20, 1.23, 1.21 | a ratio for each row: 9.7, 12.7, 11.1; rounding: 8.0, 8.6, 7.6 |
| 98 of TPC-DS | 1.21, 1.23, 1.26 | 1.12, 1.11, 1.14 | query 39: 10.6, 7.4, 7.0; query 4: 4.1, 4.6, 3.6 |
| six full scans of 40 million lines | 1.28, 1.30, 1.33 | | `LIKE`: 3.3, 4.2, 4.5 |

The other six scans had ratios from 0.13, for the top ten, to 2.0, for a store's year. Query 78 of
TPC-DS again differed from DuckDB, in a row where we give 0.58. No cold scan was timed.

### Eighth series: `f17cbbe9` and `0c143543`

The seeds were 911, 912 and 913, and the commands are those of [the current
figures](../docs/benchmarks.md#current-figures). The cores waited 22 s for the host in the old
program's first round of 376 s, and 5 to 10 s in each of the others. No answer was wrong, and the
tables matched in all 36 runs. No request failed, except in the old program's wide days.

| standard, 60 s | old | new |
| --- | --- | --- |
| dashboard p50 | 3.7, 3.5, 3.6 | 3.7, 3.5, 3.8 |
| dashboard p99 | 19, 21, 19 | 15, 14, 15 |
| the same, in the worst 10 s | 21, 35, 34 | 23, 20, 19 |
| report p50; p99 | 21, 20, 19; 158, 135, 119 | 10, 10, 11; 56, 52, 67 |
| ad hoc p50; p99 | 174, 159, 155; 1,272, 1,875, 851 | 55, 51, 70; 469, 343, 360 |
| basket p50; p99 | 9.3, 8.8, 8.0; 31, 45, 34 | 8.2, 7.7, 8.6; 25, 25, 30 |
| upload p99 | 44, 59, 51 | 37, 35, 43 |
| **with text, 20 s:** dashboard p50; p99 | 4.4, 3.4, 3.8; 23, 15, 20 | 3.5, 3.9, 4.0; 12, 15, 14 |
| report p99; basket p99 | 164, 112, 117; 34, 27, 36 | 43, 55, 68; 23, 27, 25 |
| **with a death, 30 s:** dashboard p99 | 17, 17, 19 | 13, 14, 14 |
| the same, in the worst 10 s | 19, 19, 24 | 15, 17, 18 |
| the failure's worst dashboard | 29, 20, 28 | 17, 20, 24 |
| the failure's worst basket | 55, 81, 69 | 150, 52, 58 |
| report p99; basket p99 | 114, 135, 132; 30, 33, 30 | 50, 47, 73; 30, 25, 25 |
| serving again after, in s | 1.0, 1.0, 0.9 | 0.9, 0.9, 0.9 |

The dashboards' p99 is a fifth to a third lower, and their median is no lower. Reports and ad hoc
queries take about half the time, or less.

| wide, 60 s | old, in 128 processes | new, in 4 |
| --- | --- | --- |
| queries a second | 186, 169, 167 | 300, 305, 299 |
| changes a second | 47,883, 44,564, 45,068 | 48,957, 48,121, 48,102 |
| failed | 6,164, 7,637, 7,461 | 0, 0, 0 |
| never sent | 3,166, 7,626, 6,992 | 0, 0, 0 |
| dashboard p50 | 50, 212, 56 | 8.1, 8.0, 8.3 |
| dashboard p99 | 10 s, 10 s, 10 s | 163, 170, 169 |
| report p50; p99 | over 10 s | 50, 55, 55; 1,060, 1,568, 886 |
| ad hoc p99 | over 10 s | 5,697, 9,293, 6,378 |
| basket p50 | 241, 900, 730 | 71, 111, 164 |
| basket p99, in s | 48, 60, 59 | 26, 31, 34 |
| upload p99 | 566, 811, 990 | 417, 524, 527 |

**The wide day now answers every query, and is still not held,** because baskets fall behind by half
a minute. Most of them wait little, so those are probably the busiest stores' tills.

| crowded, 30 s | old | new |
| --- | --- | --- |
| queries a second | 1,013, 1,088, 1,022 | 1,201, 1,162, 1,226 |
| changes a second | 49,596, 49,669, 50,419 | 49,922, 49,470, 49,835 |
| dashboard p50; p99 | 32, 25, 22; 1,269, 1,144, 863 | 59, 49, 59; 835, 1,072, 824 |
| report p50; p99, in s | 19, 17, 18; 36, 33, 36 | 1.8, 3.6, 1.2; 34, 33, 35 |
| basket p50; p99 | 29, 21, 20; 3,033, 337, 376 | 30, 30, 34; 2,114, 3,164, 5,128 |

**The crowded day is partly worse.** It answers 7 to 20% more queries, but the dashboards' median
has doubled. In two pairs of three the baskets' p99 rose from 0.4 s to several, which may be a queue
that grows. The cause was not sought.

| the night's batch, of 21 million rows | old | new |
| --- | --- | --- |
| million rows a second | 28.6, 29.9, 25.0 | 30.8, 27.6, 21.7 |
| dashboard p99 in that run | 26, 25, 22 | 8.7, 22, 34 |
| basket p99 | 663, 640, 750 | 610, 661, 885 |

**The batch has not gained,** and was slower in two pairs. It lasts under a second, so these figures
are noisy. Its rollback was not timed, and only the standard day ran with text. No day's first 30 s
were reported apart.

## The distance from the goals

| | goal | sixth to eighth series |
| --- | --- | --- |
| standard day, dashboard p99, prepared; text | 10 ms | 14 to 15; 12 to 15 |
| the same, in the worst 10 s of a worker's death and return | 20 ms | met: 15 to 18 |
| prepared, basket p99; report p99 | 25 ms; 200 | 25 to 30; met: 52 to 67 |
| late day, dashboard p99 | 10 ms | not held: over 10 s |
| deep day, dashboard p99 | 50 ms | not held: 225 to 435 |
| wide day, dashboard p99 | twice that of 16 workers | not held: eleven times |
| crowded day | the feed held | within about 1% of its rate, but basket p99 2 to 5 s |
| analysts' queries over the faster peer: mean; worst | 1.0; 4 | 1.43 to 1.47; 10 to 13 |
| TPC-DS over the faster peer | 0.7 | 1.21 to 1.26, at scale 1 |
| TPC-H at scale 10, over DuckDB 2.0 | 0.5 | 0.78 to 0.89 |
