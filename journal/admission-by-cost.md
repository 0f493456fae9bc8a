# Admitting queries by what they cost

**Problem.** On the deep day the reports need three times the cores that are free. Nearly all of
them timed out after using some of those cores, and dashboards waited behind them. There were four
causes.

1. A [cancelled report](bugs/cancelled-report-is-taken-for-short.md) taught admission that its shape
   was short.
2. A query was judged by the rows that its scans give, and not by those that they examine. A cached
   aggregate was judged by the geometric mean of its shape, so a report on one store counted as
   short although the busy stores took most of the time.
3. The queues were in order of arrival and knew no deadline, so every query started too late.
4. Up to 24 scans ran at once, each so slowly that many timed out after starting.

## What we measured

Four workers of 512 MiB, the gateway and the bench shared 8 cores, with 200 million sale lines on a
tmpfs, 300 queries and 12,500 changes a second. Clients hung up after 5 s.

```
understudy bench day --dir DIR --profile box --sale-lines 200000000 --carried 5000 --seed 91 \
    --changes-per-second 12500 --feeders 32 --patience 5s --warm-up 10s --duration 15s --reuse
```

These are builds of the `timing` profile. The rest of the machine was compiling, at a load of 50 to
125, and like runs differ widely. Each line is one run. Those marked \* lasted 35 s and the control
15 s. The others lasted 25 s, in which about 570 reports and ad hoc queries are sent. Failures are
of the whole run. Every run held the feed, and none gave a wrong answer.

| | dashboard p50; p99, ms | report p50, ms | basket p99, ms | failed |
| --- | --- | --- | --- | --- |
| control: no reports or ad hoc queries | 1.9; 6.3 | | 12 | 0 |
| before \* | 10; 465 | timed out | 217 | 461 |
| learning only from finished work | 4.7; 164 | 4,267 | 139 | 279 |
| and costs, cheapest first, and 6 at once of those over 800 ms \* | 4.4; 130 | 1,359 | 466 | 257 |
| the same | 5.8; 237 | 1,516 | 160 | 166 |
| 6 at once of those over 80 ms | 5.5; 183 | 533 | 206 | 110 |
| the same | 4.7; 40 | 475 | 171 | 86 |
| **6 at once in all, and 3 of those over 800 ms** | **3.0; 17** | **317** | **66** | **53** |
| the same, with `statement_timeout` at 5 s | 3.6; 25 | 302 | 104 | 36 refused, 38 timed out |

So the order mostly helps the reports, and running fewer at once helps everybody. We had guessed
that the priority pools would make the number of running scans harmless to dashboards. It seems that
they do not. But in the slow runs keyed reads were slow too, and a dashboard's own processor time
rose by half, so some of the difference may be the machine's other work.

**What was built is close to the last two lines, and was not itself timed.** Six slots in all would
be too few among thousands of workers, where a cheap report holds its slot mostly for messages. So
the six are for queries over 40 ms here, and the three for those over 800 ms. The cheapest report
in these runs cost 40 to 65 ms. Both thresholds grow with the cores and with the logarithm of the
workers. The standard day and the stampede were not run.

Refusing early finished no more queries than hanging up did. What it gains is that a client hears
sooner. The most costly shapes, distinct counts and aisles, still time out after they have started.
Their class has free slots, but the workers' heavy pool gets only a small share of the cores.

## The choices

| question | chosen | not chosen |
| --- | --- | --- |
| What is a cost? | Processor time on the workers, which pages already report. Before the first run, 20 ns for each row to examine. | Rows alone: these shapes took from 3 to 300 ns a row. A count by the workers before each query: a round trip for every dashboard. |
| Of what? | The logical plan without its constants, and the power of two of its rows. | A fragment: a heavy query would take its slot at the price of fetching its small table. |
| Which average? | The mean of about 32 runs, with one outlier capped. | The geometric mean, which hides the busy stores. |
| What about a shape that never finishes? | An unfinished run counts if it has already cost more than was expected, and more than a dashboard may. | Ignoring it, which would leave the costliest shapes at their first guess for ever. |
| How does none starve? | Those that pass the oldest may cost three times what it does. | Adding the time of arrival to the cost, which is the order of arrival again once the backlog is long. Fair queueing, in which the wait grows with the number of cheap queries. |
| When to refuse? | Only a query that must wait, by the measured pace of its own queue. | By cost alone: an idle system would then refuse a query that might finish, and could never learn better. |

Only the chosen ones were built.

## What is left

- A dashboard's first run at a gateway is judged by its rows. If it covers very many, in an overload
  it waits among the large queries once.
- A gateway knows nothing of the queries of other gateways, and only has a fixed share.
- A client that hangs up, and sets no `statement_timeout`, is never refused for time.

## A burst is no overload

A review ran one query three times for 2.4 s, and then eight at once with constants that took 60 ms,
under a timeout of 1.5 s. Five got `53000` on an idle system, since a shape's cost is learned
without its constants. Learning it for each constant would leave ad hoc queries with no cost at all.
So a queue now refuses nobody until it has had no free slot for a second. The overload above was not
run again with that rule.

## The final setting, timed

These are single runs of `0c9e5131` on an idle virtual machine of 32 cores, with the timers of [a
trial](trials/spans-and-priorities.patch). Waits are p50; p99, in ms. No answer was wrong.

```
understudy bench day --profile box --seed 142 --patience 5s --duration 20s --analysts 2500 \
    --heavy-share 8
understudy bench day --profile box --seed 142 --patience 5s --duration 1s --overload 5 \
    --overload-for 18s
```

| load | gateways | slots | dashboard | basket | changes a second | timeouts |
| --- | --- | --- | --- | --- | --- | --- |
| 8 times the heavy queries | 1 | | 51; 583 | 98; 14,456 | 47,423 | 1,150 |
| the same | 8 | each has all | 250; 1,692 | 9,834; 25,826 | 31,665 | 3,341 |
| the same | 8 | all divided | 141; 3,455 | 1,739; 22,869 | 39,850 | 1,993 |
| 5 times all queries | 1 | | 51; 2,381 | 28; 2,023 | | 727 |
| the same | 8 | each has all | 350; 2,968 | 2,144; 22,550 | | 1,402 |
| the same | 8 | all divided | 989; 5,354 | 102; 10,647 | | 1,276 |

**The goal, a dashboard p99 of 50 ms with the feed held, is missed.** In the first run short queries
waited 65 ms for a slot, and 572 at p99. About 630 reports were cheap enough to count as brief, and
yet read enough rows to start in the steady pool. There each took about 0.9 s, in a *short* slot. So
they held half of those slots, and no limit on large queries applied to them. **The next thing to
try** is that whatever starts in the steady pool takes a large slot. The late day must be run with
that, since its dashboards cover many rows. Scratch tables, which hold locks and have slots of their
own, seem to have taken three cores more.

**Every gateway used to have all the slots,** so 16 of them could run 768 large scans and joins at
once. Dividing all the slots helped the feed and let more queries finish. But dashboards then waited
longer for their 8 short slots, which those reports held. So only the large slots are divided: down
to 6 of each class, of which 2 may be costly and 1 of the costliest. **That combination was not
itself timed.** On `e243599f`, dividing only the costly queries' slots took the fifth line's
dashboards from 492; 3,313 to 377; 2,820.

## With rollups, and with many gateways

These ran on half a box: 8 workers and 50 million lines on 16 cores, with 25,000 changes a second.
The other cores were compiling. Each is one run, and like runs differ by a factor of two.

| load | program | queries a second | dashboard p50; p99, ms | timeouts |
| --- | --- | --- | --- | --- |
| 150 queries a second, with 16 times the heavy ones | `ba73b2f1` | | 6.6; 43 | 18 |
| | what starts in the steady pool takes a large slot | | 8.1; 73 | 47 |
| 300 a second, with 8 times the heavy ones | `ba73b2f1` | | 11; 164, of those never repeated | 60 |
| a stampede of 750 | `ba73b2f1` | 1,620 | 56; 237 | 15 |
| | the same rule | 1,600 and 1,680 | 58; 233 and 56; 273 | 2 and 69 |
| | all that follows, with other changes | 1,130 | 31; 165 | 36 |

Rollups had already made most reports cheap, and the feed was held in every run. **So the suggested
rule showed no gain, and the crowded day's goal is missed.** The rule stays, because without rollups
it is those reports that filled the short slots. None of the following was timed by itself.

- **A waiting query is judged again.** In the stampede, reports that cost 15 ms waited 15 s. They
  had come in the first seconds, when only their rows were known, and every later one passed them.
  At first any fall in cost moved a query, so three runs with a rare value let a large one in. Its
  shape must now have proved brief.
- **Reports make way for a crowd.** Clients that never pause must wait somewhere. If reports are
  short too, they all wait in the dashboards' queue.
- **Short slots count tasks.** They counted workers, so on the wide day only four queries could
  visit all the processes at once.
- **Gateways share slots for costly queries.** Each of 36 could run two joins with stock, which is
  no limit at all. A smaller share would make a gateway's second one wait while the workers idled.
  Slots in the council would put scheduling in the way of commits. So one gateway leases them.
  Silent keepers were first forgiven after ten seconds, and with eight of them a query went round
  for ever. They are now probed in the background. With 9 of 11 paused, one query took 3.2 s and the
  next 0.2.

A gateway on a machine without workers still takes each worker to have a core. On 200 machines that
is four times too many, so its thresholds for costly queries are too high.

**The stampede's fall to 1,130 did not recur.** The same half box at `8c5037bc` gave 1,714 queries a
second in one run of 15 s, with a tenth of the cores idle and a flat profile. But dashboards took
59; 327 ms, and 1,015 requests timed out in 27 s, with a patience of 10 s. Reports had a median of
281 ms, while about 560 of the 750 clients were queued with one. So the cheap ones pass, and the
rest wait to the end. Plain order of arrival among short reports was not tried.
