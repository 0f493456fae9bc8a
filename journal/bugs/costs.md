# What the fixes cost

Each bug's page says what its fix costs in availability, formats and limits. This page has the speed
of all of them together. `e762e96` and `d585369` ran alternately, three times each, on a 32-core
machine that ran nothing else. No answer was wrong, no request failed, and no slice failed over in
the day. The host was short of cores during the first run of `e762e96`.

```
understudy bench day --profile box --seed 51 --duration 20s --patience 20s
understudy bench tpch --scale-factor 5 --runs 3
```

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

The nightly batch finished on both versions, but its rate was not recorded. Nothing was measured
with a worker down, and the fixes after `d585369` have not been measured.
