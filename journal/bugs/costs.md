# What the fixes cost

Each bug's page says what its fix costs in availability, formats and limits. This page has the speed
of all of them together. In the first four measurements `e762e96` and a later commit ran
alternately, three times each, on a 32-core machine that ran nothing else. No answer was wrong, no
request failed, and no slice failed over. Nothing was measured with a worker down.

```
understudy bench day --profile box --seed 51 --duration 20s --patience 20s
understudy bench night --profile box --seed 51 --batch commit --duration 3s --warm-up 2s \
    --sale-lines 10000000
understudy bench tpch --scale-factor 5 --runs 3
```

## At `8c7e36f`

The host was short of cores, most of all during the first run of each commit. In the three runs the
machine's cores waited 59, 28 and 10 s in all for the host's under `e762e96`, and 61, 16 and 32 s
under `8c7e36f`.

| each of the three runs | `e762e96` | `8c7e36f` |
| --- | --- | --- |
| dashboard, p50 in ms | 6.0, 4.1, 3.8 | 6.1, 5.5, 5.8 |
| dashboard, p99 in ms | 32, 20, 14 | 97, 75, 71 |
| basket, p99 in ms | 368, 37, 33 | 328, 186, 208 |
| basket, worst in ms | 611, 83, 112 | 721, 821, 431 |
| upload, p99 in ms | 91, 47, 43 | 114, 112, 78 |
| report, p99 in ms | 1,200, 607, 480 | 325, 254, 258 |
| ad hoc query, worst of 49, in ms | 5,760, 2,940, 2,230 | 1,170, 1,050, 783 |
| changes a second | 49,796, 49,752, 49,738 | 49,809, 49,952, 49,875 |
| nightly batch, millions of rows a second | 17.4, 17.7, 21.6 | 19.6, 19.9, 19.9 |
| TPC-H, geometric mean in ms | 63.1, 61.6, 59.8 | 66.9, 65.0, 65.8 |

By the medians, the dashboards' p99 is 3.7 times what it was, the baskets' 5.7 times and the
uploads' 2.4 times. For baskets and uploads the ranges overlap, but only through the first run of
`e762e96`. TPC-H is about 7% slower, and its ranges do not overlap. The reports' p99 and the worst
ad hoc query are under half of what they were. The batch differs by less than the runs do.

## At `8fa27d1`

The host was short of cores during the first run of `e762e96`.

| each of the three runs | `e762e96` | `8fa27d1` |
| --- | --- | --- |
| dashboard, p50 in ms | 4.1, 3.5, 3.7 | 4.9, 5.8, 5.1 |
| dashboard, p99 in ms | 20, 15, 15 | 62, 95, 72 |
| basket, p99 in ms | 41, 28, 26 | 127, 408, 98 |
| basket, worst in ms | 167, 83, 58 | 354, 975, 544 |
| upload, p99 in ms | 49, 45, 34 | 90, 106, 82 |
| report, p99 in ms | 868, 239, 427 | 234, 390, 288 |
| ad hoc query, worst of 49, in ms | 2,810, 888, 1,260 | 729, 1,360, 1,060 |
| changes a second | 49,791, 49,750, 49,783 | 49,982, 49,912, 49,981 |
| nightly batch, millions of rows a second | 20.3, 21.1, 20.8 | 21.3, 18.6, 19.9 |
| TPC-H, geometric mean in ms | 57.7, 61.1, 62.8 | 59.2, 66.1, 62.2 |

By the medians, the dashboards' p99 is 4.7 times what it was, the baskets' 4.5 times and the
uploads' twice. For reports, ad hoc queries, the batch and TPC-H the ranges overlap, so the reports'
gain in the tables below did not show here.

## At `d416147`

The host was short of cores in every run, and more so in those of `e762e96`. So compare the two
columns with each other, and not with the earlier table.

| each of the three runs | `e762e96` | `d416147` |
| --- | --- | --- |
| dashboard, p50 in ms | 6.5, 5.5, 4.6 | 6.8, 6.3, 7.4 |
| dashboard, p99 in ms | 88, 30, 28 | 132, 107, 135 |
| basket, p99 in ms | 1,790, 620, 169 | 1,260, 940, 1,660 |
| basket, worst in ms | 1,990, 744, 379 | 1,720, 1,430, 2,260 |
| upload, p99 in ms | 93, 71, 56 | 143, 127, 124 |
| report, p99 in ms | 2,520, 2,010, 700 | 589, 401, 571 |
| ad hoc query, p99 in ms | 8,160, 4,940, 2,980 | 1,800, 1,660, 1,820 |
| changes a second | 49,910, 49,822, 50,155 | 50,021, 49,848, 50,000 |
| nightly batch, millions of rows a second | 18.1, 16.6, 19.1 | 17.8, 20.8, 17.8 |
| TPC-H, geometric mean in ms | 70.0, 68.2, 67.2 | 66.9, 71.2, 69.3 |

By the medians, the dashboards' p99 is four times what it was and the baskets' twice, and reports
wait under a third as long. The batch and TPC-H differ by less than the runs do.

## At `d585369`

The host was short of cores during the first run of `e762e96`.

| each of the three runs | `e762e96` | `d585369` |
| --- | --- | --- |
| dashboard, p50 in ms | 5.4, 3.9, 4.1 | 5.7, 5.0, 4.6 |
| dashboard, p99 in ms | 34, 16, 19 | 127, 65, 57 |
| basket, p99 in ms | 1,620, 37, 38 | 861, 106, 74 |
| basket, worst in ms | 1,780, 90, 98 | 1,250, 680, 624 |
| upload, p99 in ms | 82, 46, 48 | 112, 77, 67 |
| report, p99 in ms | 2,480, 923, 942 | 420, 279, 207 |
| ad hoc query, p99 in ms | 8,550, 2,440, 2,300 | 1,480, 870, 972 |
| changes a second | 49,972, 49,755, 49,756 | 50,049, 50,010, 49,880 |
| TPC-H, geometric mean in ms | 64.2, 63.1, 59.6 | 66.7, 66.5, 61.8 |

The dashboards' p99 is three to four times what it was, and the baskets' two to three times in the
quiet runs. Reports wait a quarter as long. That is what [leaving the idle class](starved-batch.md)
was expected to do, though the fixes were not measured one by one. The baskets' worst wait grew
sevenfold, and its cause has not been looked for. TPC-H is about 4% slower.

## From `1edc6bb1` to `94ba5f2b`

The two ran alternately on 32 otherwise idle cores, with the commands of [the
benchmarks](../../docs/benchmarks.md#current-figures) and the seeds 91 and 92. No answer was wrong
and no request failed. The host was short of cores during the first run of each.

| each of the three runs | `1edc6bb1` | `94ba5f2b` |
| --- | --- | --- |
| dashboard, p50 in ms | 4.8, 3.6, 3.5 | 4.6, 3.5, 3.3 |
| dashboard, p99 in ms | 28, 16, 15 | 27, 16, 17 |
| basket, p99 in ms | 113, 40, 28 | 64, 28, 28 |
| upload, p99 in ms | 84, 53, 41 | 62, 41, 41 |
| report, p99 in ms | 170, 140, 104 | 191, 130, 130 |
| ad hoc query, p99 in ms | 1,402, 841, 852 | 944, 798, 821 |
| changes a second | 49,117, 49,106, 49,168 | 49,158, 49,186, 49,163 |
| nightly batch, millions of rows a second | 23.1, 27.6, 25.3 | 22.7, 26.5, 26.1 |
| a worker's peak memory in the batch, in MB | 574, 572, 540 | 598, 599, 600 |

Only the memory differs by more than the runs do, by about 5%. Giving up the levels of niceness did
not show at this load. A saturated machine was not measured.

## From `1edc6bb1` to `7e86a6f9`

The commands and the machine were the same, and each had one run to warm up. No answer was wrong and
no request failed. The host was short of cores during the first run of each.

| each of the three runs | `1edc6bb1` | `7e86a6f9` |
| --- | --- | --- |
| dashboard, p50 in ms | 4.1, 3.2, 3.4 | 3.9, 3.2, 3.0 |
| dashboard, p99 in ms | 19, 12, 13 | 23, 15, 13 |
| basket, p99 in ms | 73, 32, 26 | 42, 29, 24 |
| upload, p99 in ms | 54, 53, 37 | 57, 41, 36 |
| report, p99 in ms | 182, 104, 110 | 167, 139, 115 |
| ad hoc query, p99 in ms | 1,431, 821, 786 | 1,078, 790, 780 |
| changes a second | 49,150, 49,165, 49,167 | 49,167, 49,171, 49,166 |
| nightly batch, millions of rows a second | 23.7, 26.6, 27.6 | 25.3, 27.3, 27.6 |
| a worker's peak memory in the batch, in MB | 530, 608, 614 | 585, 593, 606 |

Nothing differs by more than the runs do. The dashboards' p99 is a little higher in each pair, by
0.4 to 4 ms. A saturated machine was not measured.

An earlier comparison, with `a2acb8a7`, says nothing of the cost: in five of its six runs the cores
waited 380 to 550 s in all for the host's. Baskets then had a p99 of 12 to 23 s under both, and in
the first pair 13 and 3 queries timed out. No answer was wrong.
