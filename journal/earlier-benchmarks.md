# Benchmarks from before the council decided commits

These runs of `bench day --profile box` are of `e1a3978`, unless they say otherwise. The baseline is
commit `c50fd27`. [Later runs](benchmarks-before-c70c74a5.md#the-trading-day-at-box) replace them,
except for PostgreSQL with the whole history, and the run with a sales promotion. Waits are p50 /
p99 in milliseconds.

## Alternately with the baseline

| run | dashboard | report | ad hoc | basket | upload | changes/s | never sent |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `e1a3978` | 14 / 66 | 200 / 3,175 | 1,821 / 13,500 | 94 / 48,547 | 100 / 400 | 47,003 | 4,619 |
| `c50fd27` | 15 / 78 | 61 / 1,284 | 614 / 7,320 | 144 / 60,110 | 134 / 2,806 | 45,405 | 9,559 |
| `e1a3978` | 11 / 61 | 92 / 2,253 | 1,095 / 9,960 | 66 / 35,963 | 76 / 335 | 47,877 | 1,752 |
| `c50fd27` | 9.4 / 56 | 38 / 490 | 276 / 3,104 | 50 / 42,884 | 61 / 473 | 47,637 | 4,290 |
| `e1a3978` | 7.9 / 40 | 45 / 1,322 | 413 / 4,090 | 35 / 15,805 | 45 / 197 | 49,213 | 0 |
| `c50fd27` | 10 / 59 | 43 / 531 | 321 / 4,358 | 59 / 47,573 | 72 / 490 | 47,207 | 5,181 |

The dashboards are no faster than the baseline's, within the noise. The feed was a little better in
each pair. **Reports are slower**, by 2.5 to 4.6 times at p99, and ad hoc queries in two pairs of
three. Both commits kept 25 to 26 cores busy, the bench included. One [likely
cause](threads.md#what-it-all-came-to) has since been removed, and the runs have not been repeated.

## Other loads

Each load was run once, and only the last had failed requests. The runs lasted 30 s, except the
first, and short runs look better than long ones.

| option | dashboard | report | ad hoc | basket | upload | queries/s | changes/s | never sent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `--queries-per-second 60` | 5.0 / 16 | 21 / 74 | 154 / 913 | 13 / 48 | 19 / 50 | 60 | 49,999 | 0 |
| `--queries-per-second 600` | 14 / 104 | 1,201 / 19,072 | 10,741 / 20,290 | 114 / 25,709 | 101 / 773 | 596 | 46,275 | 2,576 |
| `--queries-per-second 1000` | 24 / 128 | 4,179 / 37,152 | 30,475 / 38,464 | 1,253 / 33,326 | 198 / 941 | 972 | 44,046 | 4,754 |
| `stampede` | 42 / 1,493 | 6,509 / 47,276 | 43,473 / 51,774 | 14,105 / 38,572 | 344 / 12,869 | 1,082 | 45,921 | 11,197 |
| `--feed basket` | 9.8 / 42 | 51 / 567 | 531 / 4,086 | 65 / 25,727 | | 302 | 42,811 | 4,169 |
| `--feed upload` | 4.1 / 20 | 21 / 450 | 213 / 1,611 | | 17 / 100 | 303 | 50,147 | 0 |
| `--neighbours`, all four | 10 / 40 | 111 / 2,282 | 1,223 / 7,088 | 45 / 18,464 | 59 / 182 | 302 | 48,025 | 0 |
| `--skew 1.5`, a promotion | 6.3 / 28 | 29 / 433 | 246 / 2,019 | 587 / 25,256 | 32 / 123 | 303 | 42,905 | 7,660 |
| `--set worker_memory=64MiB` | 235 / 7,077 | 5,438 / 60,001 | 15,106 / 60,002 | 25,205 / 39,711 | 10,021 / 38,396 | 254 | 14,315 | 41,702 |

With 64 MiB, 279 requests failed with `53200`, 743 with `58030` ([both since
fixed](little-memory.md)), and 25 ran out their timeout of 60 s. The page cache was not limited. The
stampede used at most 36 GB of the machine's memory.

## Through a failure

Each fault was run once, for 30 s, with a worker away for 10. No client saw an error. The feed made
about 49,000 changes a second.

| dashboard p50 / p99 | healthy | failure | degraded | catching up | recovered | worst 10 s p99 | worst | caught up in |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `--fault kill` | 6.6 / 28 | 8.1 / 31 | 6.7 / 28 | 6.0 / 39 | 8.2 / 40 | 39 | 83 | 0.93 s |
| `--fault pause` | 6.8 / 31 | 8.1 / 638 | 7.1 / 29 | 5.5 / 19 | 8.6 / 35 | 84 | 1,402 | 0.63 s |
| `--fault empty-disk` | 7.1 / 34 | 8.6 / 39 | 6.7 / 37 | 4.7 / 18 | 7.2 / 32 | 41 | 89 | 0.29 s |

The pause stalled baskets for 0.8 s and uploads for 1.5 s. [Later runs](catch-up.md#at-box)
confirmed the time from an empty disk. This plot is of a kill at `small`, on a shared machine:

![Waits through a worker's death and return, at small](day-small-kill.svg)

## PostgreSQL at read committed

| run | dashboard | report | ad hoc | basket | upload | queries/s | changes/s | never sent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `box` | 1,175 / 21,421 | 16,528 / 80,273 | 83,940 / 136,873 | 45,733 / 79,173 | 23,106 / 67,482 | 222 | 12,642 | 80,987 |
| 20 million lines | 91 / 21,305 | 622 / 26,394 | 20,659 / 68,540 | 14,890 / 60,586 | 656 / 32,797 | 294 | 31,890 | 40,517 |
| 60 queries a second | 5.4 / 1,118 | 737 / 5,275 | 7,176 / 27,879 | 12 / 4,693 | 22 / 156 | 60 | 50,011 | 0 |

The first two used every core, and the third 28. In the first, the 28 GB of free disk ran out and 43
requests failed. Nothing limited how many of the 1,500 connections ran at once; a pooler might spare
PostgreSQL the worst of this, and was not tried.

## `pgbench`

Each figure is from one run of 15 s at scale 64, with 64 clients and `-M prepared --max-tries 100`.
Both were serializable, and PostgreSQL had its standby.

| transactions a second | Understudy, 16 workers | PostgreSQL |
| --- | --- | --- |
| `simple-update` | 6,553 | 22,329 |
| `tpcb-like` | 4,436, none retried | 5,062, with 48% retried and 0.17% failed |

## Runs on the way

| run | dashboard | report | basket | changes/s |
| --- | --- | --- | --- | --- |
| `5eac77b` | 11 / 62 | 46 / 897 | 69 / 49,964 | 46,923 |
| `5eac77b`, `--tls` | 12 / 67 | 49 / 616 | 86 / 52,974 | 46,700 |
| `83d8db7`, 90 s with a kill, on a very busy host | 47 / 748 | 1,090 / 9,060 | 42,530 / 97,290 | 31,049 |

TLS cost nothing beyond the noise, except that loading took 14 s instead of 11. Ten more runs
compared [ways to schedule threads](threads.md).
