# The trading day beside a hostile user

This is a record of runs, and not a decision. It asks what statement budgets, fair queues and the
other defences cost in a release build, and whether they hold at `box` beside a user who tries
[21 attacks](../crates/bench/src/drive/hostile.rs) in a loop, for up to two seconds each.

The aim was no failed request, no process lost, the feed as it is without that user, and the
dashboards' p99 within twice. **The first two were met, and the last two were missed.** The new code
also takes about 12% more processor time for a small request, in two of three pairs of runs.

"Before" is commit `c883f58`. "After" is the code with these changes, just before its modules were
rearranged, with the new release profile. Both ran alternately on a virtual machine of 32 AMD EPYC
cores that did nothing else, but whose host had other tenants. The newer client drove both, and each
run had a new system.

```
understudy up --dir DIR --workers 16 --detach --no-restart
understudy bench day --dir DIR --profile box --seed SEED --patience 60s --duration 20s
understudy bench day --dir DIR --profile box --seed SEED --patience 60s --duration 45s \
    --neighbours hostile
understudy bench cost --sizes 16 --no-peer --duration 1s --warm-up 0s --seed SEED
```

## The day

In every run below, no request failed, no answer was wrong, no slice failed over, and all 20
processes were serving at the end. Waits are in milliseconds, and are p99 unless marked.

| run | seed | dashboard p50 / p99 / worst | report | ad hoc | basket | upload | changes/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before, 20 s | 7301 | 9 / 46 / 89 | 588 | 2,575 | 7,342 | 235 | 49,149 |
| | 7302 | 7 / 33 / 56 | 263 | 2,020 | 1,636 | 151 | 50,488 |
| | 7303 | 6 / 31 / 60 | 488 | 1,549 | 1,220 | 193 | 49,520 |
| after, 20 s | 7301 | 8 / 48 / 168 | 590 | 1,673 | 4,308 | 290 | 49,318 |
| | 7302 | 7 / 36 / 67 | 222 | 2,211 | 4,428 | 184 | 50,074 |
| | 7303 | 7 / 33 / 55 | 354 | 1,830 | 2,258 | 173 | 49,512 |
| after, hostile, 45 s | 7301 | 10 / 116 / 1,878 | 2,526 | 3,756 | 19,354 | 951 | 48,660 |
| | 7302 | 9 / 75 / 384 | 2,359 | 3,292 | 16,342 | 740 | 48,753 |
| | 7303 | 9 / 91 / 734 | 2,183 | 5,368 | 18,733 | 756 | 48,924 |

Without the hostile user, the dashboards' p99 rose by 4 to 9% and the feed's rate did not change.
Baskets waited longer in two of three pairs. With that user, the dashboards' p99 was 2.4, 2.1 and
2.8 times as long, and the feed made 1.2 to 2.6% fewer changes.

Those ratios compare 45 seconds with 20, and the queue of baskets grows with time even when nobody
attacks. So a second machine ran pairs of equal length, with the code as it was after the
rearrangement and a few later fixes, and with a client that printed when each attack began. There
was time for two pairs. During the first, the machine's processors waited 124 s in all for the host,
against 12 s during the second, so the first pair says little. Where requests were never sent, the
waits are lower bounds.

| run, 45 s | seed | dashboard p50 / p99 / worst | report | basket | upload | changes/s | never sent |
| --- | --- | --- | --- | --- | --- | --- | --- |
| alone | 7301 | 16 / 95 / 265 | 2,927 | 38,900 | 1,064 | 45,064 | 2,584 |
| hostile | 7301 | 14 / 94 / 1,184 | 2,738 | 35,345 | 945 | 46,115 | 2,669 |
| alone | 7302 | 9 / 44 / 102 | 532 | 17,482 | 272 | 48,812 | 0 |
| hostile | 7302 | 12 / 130 / 271 | 2,727 | 27,148 | 1,206 | 47,563 | 528 |

The second pair confirms the miss: 3.0 times the dashboards' p99, and 2.6% fewer changes. It also
shows that much of the baskets' wait is there without any attack.

### After the requests became cheaper

One run of `bea075d` had a dashboard p99 of 52 ms beside the hostile user, and we took the miss to
be nearly mended. Two pairs of `fe1aba2` show that it is not. The host was short of cores during the
first pair. No request failed, and no answer was wrong.

| run, 45 s | seed | dashboard p50 / p99 / worst | report | basket | upload | changes/s |
| --- | --- | --- | --- | --- | --- | --- |
| alone | 51 | 5 / 34 / 92 | 283 | 242 | 64 | 50,258 |
| hostile | 51 | 6 / 198 / 699 | 2,040 | 531 | 117 | 50,238 |
| alone | 52 | 4 / 34 / 76 | 164 | 39 | 55 | 49,511 |
| hostile | 52 | 5 / 191 / 509 | 1,440 | 737 | 241 | 49,510 |

The feed's rate is now the same with that user, but the dashboards' p99 is 5.6 to 5.9 times as long,
which is worse than before. We have not found the cause. These runs were made before reports moved
to [the idle class](threads.md#the-idle-class-at-the-third-attempt), and the next section describes
the earlier ones.

## Which attacks hurt

The slowest dashboards fell at the same points of all five hostile runs. This is evidence from
timing only: no attack was run alone, or left out.

| seconds into the run | attack under way | worst dashboard, ms |
| --- | --- | --- |
| 31 to 33 | Eight sessions that each take the median of `sale_line`, just after an `IN` list of 2.2 million values | 263 to 1,166 |
| 20 to 22 | The end of an endless `CREATE TEMP TABLE .. AS`, and the start of `greatest` over 24 long strings | 196 to 200 |

The times and waits are read from the plots of the two runs that printed their attacks. In the other
three, both peaks came about two seconds earlier, and reached 380 to 1,878 ms and 158 to 411 ms.

The gateway's resident memory peaked at 7,204 and 6,999 MiB beside the hostile user, against 3,625
and 2,942 alone. The largest worker reached 2,485 and 2,754 MiB, against 1,661 and 1,560.

## Processor time for each request

These are the server's milliseconds, for seeds 7301, 7302 and 7303. The geometric mean of after over
before is 0.98, 1.12 and 1.12. The first run of the old code was disturbed: its processors waited
7.1 s for the host, against 0.7 and 0.4 s in its other runs. The new code's runs, which last twice
as long, waited 2.1 to 5.4 s, so some of the 12% may be noise too. We did not find the cause. The
counting allocator and the new release profile are both suspects, and were not measured apart.
[A later comparison](build-time.md) did not find the profile at fault.

| request | before | after |
| --- | --- | --- |
| receipt, prepared | 0.79, 0.67, 0.63 | 0.81, 0.70, 0.66 |
| receipt, text | 9.15, 4.21, 3.99 | 4.92, 4.49, 4.45 |
| stock level, prepared | 0.56, 0.48, 0.47 | 0.52, 0.50, 0.47 |
| stock level, text | 3.09, 2.13, 2.23 | 3.10, 2.50, 2.31 |
| store day, prepared | 10.26, 7.80, 7.90 | 10.37, 9.12, 8.51 |
| store day, text | 12.79, 9.92, 10.27 | 13.77, 11.85, 10.78 |
| store week, prepared | 10.42, 8.05, 8.39 | 11.34, 9.45, 8.99 |
| store week, text | 13.11, 10.44, 10.49 | 13.67, 11.93, 11.93 |
| product today, prepared | 11.47, 9.16, 8.93 | 11.95, 10.40, 10.10 |
| product today, text | 15.90, 12.52, 11.94 | 15.73, 14.27, 13.08 |
| chain today, prepared | 11.36, 9.38, 9.15 | 12.01, 11.16, 10.19 |
| chain today, text | 14.60, 12.48, 11.88 | 15.67, 14.24, 13.74 |
| basket, prepared | 14.86, 12.18, 11.83 | 15.72, 13.45, 13.53 |
| basket, text | 15.89, 12.95, 12.75 | 16.16, 13.86, 14.20 |
| basket, copy | 18.31, 14.34, 14.32 | 17.73, 16.78, 18.46 |
| basket, upsert | 16.13, 13.08, 12.60 | 16.19, 14.38, 15.74 |
| upload, prepared | 33.88, 33.30, 33.02 | 38.03, 36.12, 36.67 |
| upload, text | 48.31, 38.46, 36.62 | 43.69, 43.16, 41.86 |
| upload, copy | 49.51, 42.92, 40.68 | 48.17, 47.04, 46.57 |
| upload, upsert | 49.45, 39.95, 38.07 | 43.72, 43.92, 47.50 |
