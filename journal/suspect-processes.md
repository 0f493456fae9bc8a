# Why did the wide day collapse, when half of it was held?

**Problem.** [The wide day](standard-day-regained.md) filled 32 cores and fell tens of seconds
behind, although half of it had been held on 10 of 16. It had not been profiled since its workers
came to share four processes.

**Method.** All of its 128 workers and its rows had 16 cores and half its rates: `bench day
--profile wide --seed 151 --reuse --duration 15s --queries-per-second 150 --changes-per-second
25000`. The files were in memory, and the machine's other 16 cores were compiling. The programs were
of the profile `timing`.

## Two states at one load

The same program at the same load used 10 cores in one run and 14 in another. In the dear state
there were whole seconds in which commits went on and no query ended, not even a read by key. Its
profile had bounded reads on the threads that carry messages, where only tasks for one or two
workers run. Over half of the gateway's quick pool was in sending tasks, hedges and probes.

The rules for a late worker had been made for lone processes, and on one machine still applied:

1. A probe that waited 8 ms had the task hedged, and the 31 other workers of its process probed.
2. After 10 ms each of those was suspect. Its slices went to their other copies, whose caches were
   cold, and which were as busy.
3. Those became suspect too. **A suspect had a task to itself,** so a query's 4 tasks became up to
   128.
4. A task for one worker runs on the thread that receives it, which also answers probes and reads by
   key. So the probes stayed late.

Any stall could begin that: a cold start, or one heavy query. We infer the silent seconds from it,
as a backlog of such tasks, and did not count them.

## What was changed

- The suspects of one process share a task. That also holds among many machines.
- Shared processes on one machine are judged as [separate machines](slowest-machine.md) are. A
  worker is suspect after 150 ms, and until then its task is hedged only to processes that have
  answered their own part. Hedges are still not sent early, since all have the same cores.

The two were not measured apart, and the program also had the small changes below. In each run 32
busy loops shared the cores from the 9th second to the 11th. The programs took turns. Waits are p50;
p99, in ms.

| | dashboard | report | basket | seconds with no query | failed | cores in the 6 s after |
| --- | --- | --- | --- | --- | --- | --- |
| before | 304; 5,980 | 7,500; over 10 s | 148; 8,730 | 2 | 97 | 14.0 |
| before | 61; 5,020 | 1,880; 6,290 | 36; 1,100 | 2 | 0 | 14.3 |
| before | 20; 2,800 | 234; 3,840 | 31; 1,560 | 2 | 0 | 12.4 |
| after | 14; 527 | 61; 2,030 | 28; 1,250 | 0 | 0 | 10.4 |
| after | 8.0; 202 | 32; 2,030 | 19; 386 | 0 | 0 | 9.7 |
| after | 10; 276 | 54; 930 | 29; 704 | 0 | 0 | 11.1 |

No answer was wrong. **The whole wide day on 32 cores has not been run again.**

**The price.** A paused shared process is avoided after 150 ms and not 10. Until then each query
that needs it waits for a hedge of its own. That did not show when one of four processes of 8
workers was paused for 6 s, beside dashboards and a light feed. In two runs of each program, the
later of which had other changes too, the dashboards' p99 in the worst 10 s was 23 ms.

## The visit

With the storm gone, wide dashboards take about a tenth of the day's processor time, and the feed
about three fifths. A visit is still [a chain of misses](windows.md) of the processor's cache. Two
links were removed. The old and the new program ran at the same time, with 276 dashboards and 2,000
changes a second and no other query. The figures are samples in the quick pools, from one such pair.

| | before | after | |
| --- | --- | --- | --- |
| bounded reads | 4,627 | 4,226 | A run's blocks are tested in place, with no cursor and no copied pointers. A tail that is searched a fourth time unchanged gets its arrays. |
| all else | 3,419 | 3,007 | Views are opened in one allocation. `try_join_all` gave each a task of its own. |
| of that, the plan itself, which was not changed | 269 | 290 | |

The quick pools took 0.077 ms for each worker of a wide dashboard, against 0.083. So **the goal of
0.04 is still missed.** An earlier pair, run one after the other, gained only 3%.

## What did not help, and what is left

- **Keeping freed memory.** In the dear state 7% of the time went on zeroing huge pages. One run
  with mimalloc's purging off had a third of that, but was in the cheap state, and still stalled at
  its start. So nothing was shown, and nothing was changed.
- **Throttled threads** were our first guess for the silent seconds, since the quick pools had 454
  threads and not 64. With the change they have 65.
- **Slices' locks.** In 9 s the quick pools slept 1,360 times for a slice's lock, 3.5 ms on average,
  in about 3,000 tasks. Its holder sends under it, and we take it to have been preempted on its
  [home core](cost-of-a-row.md). A view that needs no lock would save that.
- **A window could hold a run's rows too,** since those are only appended. At full size a slice is
  read hundreds of times between writes, and runs are about a third of a bounded read.
- **The scratch table** is now the slowest query, at 1.4 to 6 s.
- Other numbers of processes were not tried.
