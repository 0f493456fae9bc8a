# Benchmarks from before `c70c74a5`

These runs stood in the manual until later ones replaced them. Each names its commit.
[The benchmarks](../docs/benchmarks.md) describe the workloads, and have the current figures.

## The trading day at `box`

```
understudy bench day --profile box --seed 51 --duration 20s --patience 20s
```

Two versions ran alternately on 32 cores, each on a freshly loaded system. *New* is `2788aa7` with
the change of `87d52a6`, so it lacks only the fix `5fc33fa`. No answer was wrong, and no request
failed. The host was short of cores during the first pair. Waits are p50 / p99 in milliseconds.

| seed | version | dashboard | report | ad hoc | basket | upload | changes/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 51 | `c883f58` | 7.8 / 40 | 35 / 369 | 269 / 2,820 | 37 / 5,640 | 47 / 199 | 49,246 |
| | new | 3.9 / 16 | 26 / 390 | 307 / 2,350 | 11 / 30 | 16 / 39 | 49,729 |
| 52 | `c883f58` | 6.7 / 35 | 28 / 161 | 289 / 1,460 | 26 / 2,620 | 32 / 173 | 49,683 |
| | new | 3.4 / 14 | 19 / 243 | 278 / 1,110 | 9.1 / 25 | 14 / 36 | 49,571 |
| 53 | `c883f58` | 6.9 / 36 | 33 / 238 | 269 / 1,520 | 29 / 1,450 | 37 / 191 | 50,814 |
| | new | 3.1 / 13 | 21 / 494 | 266 / 1,320 | 9.2 / 27 | 14 / 38 | 50,928 |

The changes that are offered vary with the seed, so it is the baskets' wait that shows whether the
feed is held. It now is. The dashboards' p99 is 0.36 to 0.41 of what it was, where the aim was a
third. The reports' p99 is 1.1 to 2.1 times what it was, because they ran in the kernel's idle
class. That [starved them](bugs/starved-batch.md) and has been undone, at [a
cost](bugs/costs.md). These runs say nothing of drift over an hour.

**All that follows on this page was measured on earlier commits.**

### Before the commit path was redesigned

```
understudy bench day --profile box --seed 1 --duration 20s --patience 60s
understudy bench day --profile box --seed 1 --duration 20s --patience 60s --postgres --postgres-isolation read-committed --sale-lines 20000000
```

These runs are of commit `237ea10`, on the kind of machine described under [Baseline](#baseline).
**Understudy answers 300 queries a second with a dashboard p99 of 34 to 46 ms, but does not quite
keep up with the feed at the same time.** It makes 48,100 to 49,200 of the 50,000 changes, so a
queue of baskets grows throughout. The busiest store's four tills keep up only while a basket takes
under 24 ms ([why it takes longer](threads.md#what-is-left)). No answer was wrong in any
run below. Waits are p50 / p99 in milliseconds.

PostgreSQL had **a fifth of the history**, and ran at read committed, which promises less. In longer
runs, and with all of the history, it did [much
worse](earlier-benchmarks.md#postgresql-at-read-committed). Nothing limited how many of
its 1,500 connections ran at once, and a connection pooler was not tried.

In the tables, the load is *held* if the server keeps up with the rate that is offered.

| | the aim | measured | |
| --- | --- | --- | --- |
| load held | each shape of the feed | uploads; not baskets (42,700), nor the mix | missed |
| dashboard p99 | half of PostgreSQL's | 34 to 46 ms against 1,648 to 3,048 | met |
| | never repeated, too | 32 to 41 against 153 to 463 | met |
| report p99 | a third | 208 to 830 against 3,307 to 4,802 | met |
| ad hoc p99 | a tenth | 0.09 to 0.19 of it, at five times the history | in part |
| commit p99 | no worse | baskets 4.8 to 10 s against 9.7 to 22, both behind; uploads 0.2 to 0.3 s against 2.5 to 5.6 | met |
| a worker paused or killed | dashboard p99 within 1.5 × | 1.2 × and 1.4 × in the worst phase | met |
| capacity, dashboard p99 under 250 ms | 3 × PostgreSQL's | 159 ms at 1,000 a second, but with the feed and the reports far behind; PostgreSQL exceeds it at 100 | in part |
| `stampede` | no error; the feed held | no error, 1,653 queries a second; **25,200 changes** | missed |
| badly behaved clients (`--neighbours`) | dashboard p99 within 2 × | 46 ms | met |
| data 4 × the workers' memory | the load held | [not held](#little-memory) | missed |
| an hour | no drift | [memory still rising, and the feed behind](#an-hour) | missed |

### Alternately with the baseline and PostgreSQL

The baseline is commit `c50fd27`. Each system was loaded once, and the rows are in the order of the
runs. No request failed.

| run | dashboard | report | ad hoc | basket | upload | changes/s |
| --- | --- | --- | --- | --- | --- | --- |
| `237ea10` | 9.8 / 46 | 49 / 830 | 553 / 3,788 | 60 / 10,304 | 70 / 306 | 48,280 |
| `c50fd27` | 13 / 65 | 53 / 524 | 492 / 4,499 | 83 / 19,362 | 98 / 648 | 45,904 |
| PostgreSQL | 60 / 3,048 | 647 / 4,802 | 7,567 / 22,688 | 1,868 / 22,376 | 386 / 5,589 | 38,508 |
| `237ea10` | 9.3 / 40 | 45 / 520 | 495 / 3,913 | 64 / 8,978 | 71 / 311 | 48,114 |
| `c50fd27` | 14 / 67 | 56 / 370 | 453 / 3,951 | 87 / 20,380 | 108 / 858 | 45,502 |
| PostgreSQL | 14 / 1,648 | 225 / 3,550 | 3,754 / 20,441 | 67 / 9,734 | 73 / 2,518 | 45,414 |
| `237ea10` | 7.1 / 34 | 35 / 208 | 304 / 1,911 | 37 / 4,753 | 47 / 200 | 49,222 |
| `c50fd27` | 9.3 / 51 | 40 / 288 | 306 / 2,155 | 49 / 16,295 | 64 / 332 | 47,029 |
| PostgreSQL | 19 / 2,012 | 273 / 3,307 | 4,425 / 22,209 | 105 / 14,507 | 106 / 2,721 | 44,329 |

The dashboards' p99 is a third below the baseline's, and every run is below the baseline's best. The
reports' p99 was worse in two pairs of three.

### Other loads

Each of these was run once, one after another on one system.

| option | dashboard | report | ad hoc | basket | upload | queries/s | changes/s | never sent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `--feed upload` | 4.9 / 24 | 22 / 118 | 176 / 1,085 | | 18 / 72 | 301 | 49,931 | 0 |
| `--feed basket` | 8.6 / 39 | 46 / 264 | 398 / 2,152 | 104 / 18,264 | | 301 | 42,675 | 1,147 |
| `--queries-per-second 600` | 20 / 139 | 918 / 4,837 | 3,580 / 11,231 | 5,982 / 25,584 | 304 / 1,771 | 601 | 38,096 | 1,970 |
| `--queries-per-second 1000` | 26 / 159 | 1,394 / 17,837 | 4,700 / 25,087 | 12,745 / 28,754 | 645 / 6,097 | 986 | 31,289 | 7,939 |
| `stampede` | 76 / 573 | 2,823 / 30,591 | 15,005 / 54,754 | 18,065 / 29,641 | 2,296 / 19,429 | 1,653 | 25,244 | 19,418 |
| `--neighbours`, all four | 14 / 46 | 82 / 563 | 775 / 4,955 | 131 / 18,297 | 144 / 374 | 301 | 46,134 | 0 |
| PostgreSQL, 100 queries a second | 2.3 / 840 | 158 / 422 | 995 / 2,785 | 4.5 / 161 | 11 / 123 | 99 | 49,749 | 0 |

**Under overload the feed has got worse.** [An earlier
commit](earlier-benchmarks.md#other-loads) made 44,000 to 46,000 changes a second in the
three overloaded rows, and answered 1,082 queries in the stampede. A worker's one thread for commits
got no larger a share of the full machine than each of its threads for queries. [It now gets five
times theirs](cost-of-messages.md#the-stampede).

### Through a failure

| dashboard p50 / p99 | healthy | failure | degraded | catching up | recovered | worst 10 s p99 | worst |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `--fault pause` | 7.3 / 37 | 5.5 / 25 | 11 / 45 | 6.5 / 17 | 7.2 / 32 | 39 | 68 |
| `--fault kill` | 7.0 / 34 | 6.2 / 49 | 9.4 / 47 | 7.3 / 38 | | 44 | 65 |

The second run is flawed. Its system lacked `--no-restart`, so the supervisor brought the worker
back early, the bench's own `start` failed, and the run counted one failure. [The
journal](catch-up.md#the-stalls) has clean kills and a worker cut off, on a slightly
earlier commit.

![Waits through a worker's death and return, at small](day-small-kill.svg)

### An hour

This is one run of `f4fda95`, on a machine that other work also kept busy, so its waits are poor
evidence. No request failed, none of 1,080,668 answers was wrong, and no slice failed over. **The
load was not held:** it made 43,985 changes a second, and the last baskets waited 23 minutes.
Dashboards took 8.6 / 91 ms.

| after | million rows | workers' memory, GiB | gateway's | segments |
| --- | --- | --- | --- | --- |
| 10 minutes | 135 | 25.9 | 1.4 | 2,100 |
| 30 | 161 | 32.3 | 1.5 | 2,022 |
| 59 | 196 | 39.0 | 1.8 | 2,312 |

The logs stayed between 0.7 and 1.6 GiB in all, and the undo journals between 8 and 163 MiB, with no
trend. **The workers' memory was still rising**, within its budget. That may be caches filling as
the data grows, but that has not been shown.

![Waits through the hour](day-box-hour.svg)

### `pgbench`

Each was run once for 10 s, at scale 64 with 64 clients and `-M prepared --max-tries 100`. Both were
serializable, and PostgreSQL had its standby.

| transactions a second | Understudy, 16 workers | PostgreSQL |
| --- | --- | --- |
| `simple-update` | 6,138 | 16,576 |
| `tpcb-like` | 4,329, none retried | 5,487, with 46% retried and 0.05% failed |

## TPC-H

```
understudy bench tpch --scale-factor 10 --runs 5 --duckdb target/clients/bin/python
```

This loads the eight tables into the schema `bench_tpch`, runs each of the 22 queries once untimed
and then `--runs` times, and reports the medians and their geometric mean. The figures are not TPC-H
results: there are no refreshes and no concurrent streams. The session sets `forbid_result_reuse`,
so that every run does all of its work, unless `--result-reuse` is given. Orders and their lines are
distributed by order and sorted by date.

`--duckdb` names a Python that has the `duckdb` package; `scripts/test` installs the one above.
DuckDB then gets the same rows, in a database file of its own, and a thread for each core that the
bench may use, while the server is idle. Answers are compared with DuckDB's, and at scale factor 1
with the published ones.

These figures are for commit `e1a3978` with 8 workers, and DuckDB 1.5.5, on 32 otherwise idle cores.
The command ran once, and every answer agreed. **The geometric mean was 66 ms against DuckDB's 98**,
where the aim was within 3 times. The worst query took 2.1 times as long, where the aim was 10.
Understudy was faster in 17 of the 22. An earlier run, of `83d8db7` on a busy host, gave 102 ms
against 114, and 3.7 times at worst.

| | ms | DuckDB | ratio | | ms | DuckDB | ratio |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Q1 | 231 | 112 | 2.06 | Q12 | 24 | 90 | 0.26 |
| Q2 | 32 | 65 | 0.49 | Q13 | 166 | 227 | 0.73 |
| Q3 | 68 | 96 | 0.71 | Q14 | 30 | 71 | 0.42 |
| Q4 | 65 | 102 | 0.64 | Q15 | 64 | 53 | 1.22 |
| Q5 | 103 | 104 | 0.99 | Q16 | 103 | 98 | 1.06 |
| Q6 | 9 | 23 | 0.39 | Q17 | 43 | 66 | 0.66 |
| Q7 | 39 | 67 | 0.58 | Q18 | 279 | 220 | 1.27 |
| Q8 | 46 | 89 | 0.52 | Q19 | 58 | 106 | 0.55 |
| Q9 | 266 | 273 | 0.97 | Q20 | 32 | 94 | 0.34 |
| Q10 | 100 | 216 | 0.46 | Q21 | 150 | 349 | 0.43 |
| Q11 | 39 | 38 | 1.02 | Q22 | 67 | 80 | 0.84 |

It was repeated twice on `cfb28eb`, on a machine that other work had overloaded five to seven times,
with the data in memory. A script took each query in turn on both, and kept the median of three.
**The means were 191 ms against 228, and 225 against 278**, and the worst query, Q1, took 3.2 and
3.4 times as long. Only the ratios mean anything. The answers agreed, but for the order of ties in
Q11. The table gives milliseconds, for Understudy and then for DuckDB.

| | first | second | | first | second |
| --- | --- | --- | --- | --- | --- |
| Q1 | 634 / 200 | 669 / 197 | Q12 | 57 / 189 | 75 / 238 |
| Q2 | 51 / 128 | 46 / 117 | Q13 | 874 / 805 | 1,158 / 1,108 |
| Q3 | 98 / 216 | 99 / 249 | Q14 | 95 / 117 | 135 / 125 |
| Q4 | 95 / 192 | 77 / 232 | Q15 | 226 / 84 | 310 / 109 |
| Q5 | 187 / 267 | 192 / 254 | Q16 | 270 / 237 | 330 / 360 |
| Q6 | 31 / 44 | 30 / 35 | Q17 | 150 / 185 | 188 / 256 |
| Q7 | 102 / 146 | 99 / 174 | Q18 | 1,662 / 1,097 | 2,256 / 1,373 |
| Q8 | 123 / 212 | 164 / 216 | Q19 | 180 / 287 | 242 / 443 |
| Q9 | 1,262 / 757 | 1,215 / 766 | Q20 | 87 / 149 | 99 / 236 |
| Q10 | 538 / 499 | 681 / 744 | Q21 | 641 / 1,056 | 786 / 1,585 |
| Q11 | 66 / 70 | 127 / 119 | Q22 | 206 / 227 | 245 / 253 |

[The journal](runtime-filters.md) says what the planner, the segments and the cache each
gave.

## Catch-up and stalls

A run with `--fault` reports how long the failed nodes took to serve again and what `status` said
meanwhile, and then runs `understudy check`. The longest stall of a small request is the "worst" of
the dashboards and baskets in the failure phase. Add these to `understudy bench day --profile box`;
[the journal](catch-up.md#at-box) has the results.

| case | options |
| --- | --- |
| down for 60 s | `--duration 90s --fault kill --fault-at 15s --fault-for 60s` |
| past the budget | the same, and `--set missed_change_budget=1MiB` |
| an empty disk | `--duration 40s --fault empty-disk --fault-at 10s --fault-for 15s` |
| the feed flat out | the same, and `--changes-per-second 400000` |
| a pause | `--duration 40s --fault pause --fault-at 10s --fault-for 15s` |
| the council's leader | `--duration 40s --fault kill --victim leader --fault-at 10s --fault-for 15s` |

For a missed batch, run `understudy bench night --profile box --batch commit --duration 5s --fault
kill --fault-at 0s --fault-for 40s`. `scripts/cut-off` cuts a worker off, with network namespaces;
on real machines, give `--fault cut-off` your own `--cut` and `--heal` commands.

## The night at `box`

```
for seed in 1 2 3; do scripts/night $seed postgres beside full kill each-cluster; done
scripts/night 3 tenth cramped
```

These runs are of commit `0423641`, on 32 otherwise idle cores, with readers and the feed running.
Every batch went through at its first attempt, no request failed and no answer was wrong. Beside
PostgreSQL 15, both sides had 3 million sale lines, which shortens its load and is in its favour.
DuckDB had one copy, no key on `stock`, and nobody else using it. `COPY` ran on an idle server.

**Only the first of PostgreSQL's four runs was on that machine.** The other three were on one of the
same kind, half an hour earlier. They did alternate with ours, but our figures from there were lost.

| | the aim | measured | |
| --- | --- | --- | --- |
| batch, through commit | 10 × PostgreSQL | 23.7, 23.8 and 24.0 million rows/s against 0.64; 0.58, 0.63 and 0.61: 37 × | met |
| | within 5 × of DuckDB | with the whole history, 27.6 to 30.1 million against 28.4 to 32.5 | met |
| `COPY`, one stream | 5 × PostgreSQL | 8.0 to 8.3 million rows/s against 0.36; 0.30, 0.36 and 0.35: 22 × | met |
| undo journal, both copies together | 1 byte a row | 0.55 to 0.62, plus 24 bytes of before-images kept in place | met |
| rollback, until writable | under 1 s | 28 to 41 ms in nine runs | met |
| | no slower for 10 × the rows | `ROLLBACK` takes 0.3 to 1.1 ms, against 0.2 to 0.7 at a tenth; until writable, 32 ms against 22 | in part |
| a scan just after | 1.5 × one before | 22 ms against 12, as medians of nine: 1.8 ×. The next scan takes 15 | missed |
| every process killed, until SQL | under 10 s | 1.3 to 2.5 s; 1.8 to 2.3 s when killed again during undo | met |
| a worker killed | 1.4 × healthy | 1.03, 1.03 and 0.95 ×; one in every cluster, 0.99, 1.06 and 1.21 × | met |
| dashboards' p99 | 2 × quiet | 14 to 20 ms against 13 to 17: 1.2 × at most. With the short history, 14 to 16 against 9: 1.8 × at most | met |

- **The batch takes under a second**, so its times are noisy: healthy ones ranged from 0.69 to 1.20
  s. The ratio for a killed worker is against the faster of the two batches before it.
- **Dashboards** took 2 to 6 times as long as without the batch, until the batch was
  [paced](pacing-the-batch.md). With a worker killed in every cluster as well, their p99
  was 31 ms, or up to 2.2 times.
- **Baskets that leave stock alone** take no lock that the batch holds, but share its cores and
  disk: their p99 went from 27 to 39 ms to 38 to 99. Those that change stock wait for the batch (32
  to 35 s on PostgreSQL).
- **The scan after a rollback** has no rows to skip. It runs while the waiting baskets drain, which
  is the likely cause. Cold processor caches are not the cause, since a scan after a pause takes 12
  ms too.
- **The undo journal's size** includes the feed's entries. At a tenth of the rows, those and the
  fixed costs made it 1.7 bytes a row.
- **Space came back** 2.1 to 4.1 s after each rollback.

[The journal](batch-speed.md) has the profile, and what was changed.

## Little memory

```
understudy bench night --workers 2 --set worker_memory=64MiB --stores 1000 --products 20000
```

A worker's share of that batch is 280 MB, over four times its memory. On a shared machine **no
worker had more than 49 MiB** of private memory, and 40 MiB in a later run. With twice the rows and
128 MiB it was 88 MiB.

At `box`, 64 MiB is about a quarter of a worker's own rows, decoded. These are single runs of
`04721a0`, on quiet cores:

| `worker_memory=64MiB` | dashboard | report | ad hoc | basket | upload | queries/s | changes/s | failed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `day --duration 15s` | 23 / 72 | 7,043 / 14,830 | 10,804 / 25,348 | 436 / 17,362 | 251 / 523 | 288 | 42,848 | 0 |
| the same, with the segments dropped from the page cache every second | 29 / 368 | 14,411 / 23,391 | 18,450 / 30,002 | 8,085 / 24,208 | 484 / 5,161 | 287 | 32,890 | 2, after 30 s |

**The day's load is not held:** reports and baskets fall behind. The night's batch committed in 9.5
and 2.6 s, but beside reports and ad hoc queries **a worker reached 89 and 70 MiB**. [The
journal](little-memory.md) has what was fixed, and what remains.

## Many machines, and the size of a cluster

[Scale](fifty-machines.md) has the `full` profile on 50 machines, 3,200 workers on one, what fails,
and the cost of a dead worker:

![Extra processor time on a dead worker's peers](../docs/cluster-size.svg)

## Baseline

The baseline is commit `c50fd27`. These runs are of `4eb3171`, which differs from it only in a test,
beside PostgreSQL 15.18 with its synchronous standby. Server and bench shared an otherwise idle
virtual machine with 32 AMD EPYC cores and 128 GB, whose host had other tenants. Waits are p50 / p99
in milliseconds, and rows are in the order of the runs. No answer was wrong, on either side.
[`scripts/summarise`](../scripts/summarise) condenses `--json` reports to these figures.

### `day` at `box`

```
understudy bench day --profile box --seed 1 --warm-up 10s [--postgres]
```

| run | dashboard | report | ad hoc | basket | upload | queries/s | changes/s | never sent | failed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `4eb3171` | 12 / 70 | 49 / 722 | 381 / 4,449 | 80 / 51,838 | 86 / 1,232 | 303 | 46,676 | 6,392 | 0 |
| PostgreSQL | 1,323 / 73,145 | 12,169 / 139,429 | 19,190 / 196,036 | 50,355 / 101,628 | 50,433 / 201,606 | 52 | 2 | 99,056 | 8,802 |
| `4eb3171` (busy host) | 22 / 100 | 80 / 1,588 | 730 / 9,525 | 424 / 65,510 | 200 / 10,146 | 303 | 43,133 | 14,367 | 0 |
| PostgreSQL | 6,496 / 80,052 | 7,727 / 96,338 | 14,984 / 132,634 | 53,853 / 137,068 | 59,000 / 151,952 | 49 | 10 | 97,100 | 10,648 |
| `4eb3171` | 15 / 80 | 61 / 914 | 520 / 6,546 | 154 / 60,174 | 132 / 3,240 | 303 | 45,488 | 9,390 | 0 |
| PostgreSQL | 1,134 / 74,955 | 14,634 / 102,980 | 23,618 / 116,536 | 50,851 / 119,803 | 60,680 / 130,360 | 52 | 0 | 99,785 | 7,794 |
| PostgreSQL, 20 million lines | 1,999 / 64,841 | 3,077 / 87,539 | 4,338 / 123,970 | 49,781 / 94,083 | 25,633 / 136,169 | 133 | 29 | 85,365 | 17,895 |
| `4eb3171`, 20 million lines | 6.7 / 29 | 21 / 88 | 87 / 481 | 21 / 27,497 | 31 / 134 | 303 | 48,698 | 1,608 | 0 |

- **Neither held the load.** The baseline answered every query but fell behind with baskets, with 25
  to 26 cores busy.
- **Serializable PostgreSQL collapsed**, and its failures were all `53200`, for lack of room to
  record a conflict. With 20 million lines it used only 11 cores, so no ratio should be drawn from
  these rows.
- PostgreSQL took 398 s to load (beside a compilation) and 147 s to index, into 23 GB a copy; the
  baseline loaded in 11 s. So PostgreSQL's history was loaded once, with the settings of
  `--postgres`, and each run at 100 million lines used `--url` and `--reuse`, after `pg_prewarm` of
  `sale_line` and its indexes and with a checkpoint as it began.

With `--fault kill` no client saw an error, the longest stall of the dashboards was 40 ms, the
worker caught up in 2.3 s, and 47,327 changes a second were made:

| p50 / p99 | healthy | failure | degraded | catching up | recovered |
| --- | --- | --- | --- | --- | --- |
| dashboard | 8.7 / 53 | 12 / 69 | 9.7 / 51 | 19 / 145 | 11 / 62 |
| report | 35 / 315 | 50 / 659 | 39 / 501 | 83 / 432 | 46 / 792 |
| basket | 34 / 5,499 | 1,118 / 47,581 | 47 / 41,817 | 150 / 29,847 | 67 / 26,513 |

In `stampede --duration 30s --patience 60s` the baseline answered 762 queries a second (dashboards
34 / 545, reports 33,825 / 42,299), made 38,706 changes a second and failed nothing. Serializable
PostgreSQL answered 48, made 194 changes a second, and failed 37,114 requests.

### `day` and `night` at `small`

Each was run once, with seed 1, on two cores. The baseline had a worker killed and restarted, and
PostgreSQL had no fault. Both held the load, and no request failed. With 37 reports and 4 ad hoc
queries, their p99 is their worst.

| `day --duration 30s` | dashboard | report | ad hoc | basket | upload |
| --- | --- | --- | --- | --- | --- |
| `4eb3171` | 2.9 / 19 | 14 / 24 | 23 / 86 | 7.0 / 25 | 15 / 76 |
| PostgreSQL | 0.78 / 23 | 13 / 82 | 71 / 88 | 2.5 / 12 | 7.0 / 23 |

| `night --duration 5s` | 210,289 rows committed in | writable after rollback | dashboard | basket |
| --- | --- | --- | --- | --- |
| `4eb3171` | 245 ms | 27 ms | 2.9 / 16 | 7.9 / 76 |
| PostgreSQL | 373 ms | 18 ms | 0.90 / 8.6 | 3.3 / 599 |
