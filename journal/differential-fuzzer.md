# A million statements beside PostgreSQL

**The problem.** 8,000 random statements and all of TPC-H and TPC-DS agreed with their references.
But the fuzzer's tables have at most 30 rows, so its plans gathered nearly everything at the
gateway, and what large tables go through was never compared.

**Options.** Large tables would make every statement slow, and PostgreSQL's nested loops endless.
Instead a session can `SET force_plan_shape` to `sifting` (runtime filters) or `exchanging`, which
lowers the planner's thresholds to zero. Three rounds in five do so. Without it, 100,000 statements
showed four differences. With it, the next 150,000 showed 98, of which 96 were in rounds that
exchanged.

**What was wrong.** Each has a case in `tests/sql` or in the tests of `crates/query`.

| effect | cause | whose |
| --- | --- | --- |
| a window's `FILTER` was ignored on workers | it is left out of an encoded plan | DataFusion |
| rows were missing from a `UNION ALL` | a gateway broadcast that proved too large was run again, and its joins remembered the first run | ours |
| `WHERE c = id` passed every row, if `c` was a subquery's constant null | the scan had accepted the condition, and did not know it once it was simplified | ours |
| groups were merged | a column that was once unique was taken to determine the others of a later `GROUP BY` | DataFusion |
| `ORDER BY` a running `min` left nulls first | it was taken to be sorted already | DataFusion |
| `char(n) IN (..)` counted the trailing spaces of `text` constants | PostgreSQL gives several constants the value's type | ours |
| an extra total of nothing from `ROLLUP` within a `UNION ALL` | its rows lay on one worker, so the totals were not merged, but every task gave one | ours |
| an internal error from `PARTITION BY` an expression | its order was not recognised | DataFusion |
| no answer, and a gateway that grew past 15 GB | three levels of correlated `NOT IN` multiply the plan; such plans now get `0A000` | ours |

Reading the rule behind the third showed that DataFusion also mistakes the strictest of two
comparisons when a constant is null or on the left. [The dialect's note](../docs/design/dialect.md)
says how each is avoided.

**The runs.** 1.33 million statements were compared on two late versions, on systems of 2 to 4
workers.

| version | seeds | statements | differences |
| --- | --- | --- | --- |
| the first four rows and `PARTITION BY` corrected | 201, 202, 203 | 560,000 | 7: the running `min`, three of `char(n)`, one of `ROLLUP`, one endless plan, and the open one below |
| all but `char(n)` and `ROLLUP` corrected | 301, 302, 303 | 770,000 | 9: five of `ROLLUP`, and four in which PostgreSQL is wrong |

Of those 770,000, 729,436 had the same answer and 3,678 the same error. PostgreSQL refused 27,013
and we refused 8,195, with `0A000`; 1,640 differed only in trailing zeros or padding, and 29 in an
error that one plan did not reach. The rounds of the corrected differences were run again on the
corrected version, and agreed.

**Where PostgreSQL 15.18 is wrong.** It stops a window early by a condition on an outer row, and
then reuses those rows for the next outer row (seed 301 round 237, seed 303 round 1024, and by its
shape round 377). Made to plan the first two otherwise, it gives our answer. It also leaves a column
that `WHERE` has fixed out of an `ORDER BY`, although `CUBE` has put nulls in it (seed 302 round
713).

**One version.** Seeds 501 and 502 were then given 500,000 statements each on `cfb28eb`, with four
workers in one cluster and in two. They sent 999,744, and seed 503 another 1,000. PostgreSQL did not
support 3.5% of them, and we did not support 1.1%. There were nine differences:

| seed and round | what | whose |
| --- | --- | --- |
| 501 326 | `char(n) IN (..)` counted the trailing spaces of an outer query's column, which PostgreSQL takes for a constant | ours; corrected since |
| 501 400, 501 790, 502 1106 | the window that is stopped early. With `+ 0` on its column, PostgreSQL gives our answer | PostgreSQL |
| 502 2164 | the fixed column under `ROLLUP`, which its plan leaves out of a `DISTINCT` | PostgreSQL |
| 502 906 | the last two digits of a sum of floats | neither |
| 501 2131, 501 2180, 502 2346 | no reply in two minutes, at idle priority on a machine that had no idle time. Run again, the rounds agreed | probably neither |

The `42701` of seed 203 round 319 came from a join with a constant for a key, and is corrected.

## Why it missed what outsiders found

Queries written by hand outside the project still found wrong answers, after all those statements.
The fuzzer could not have found them, because it never wrote such SQL, and never ran on more than
four workers, where some plans change at 32. It now also writes `WITH` queries that are read twice,
correlated subqueries, window frames, regular expressions, definitions and changes to tables with
`UNIQUE` columns, and `--workers` sets the size of its system.

The test of a fuzzer is whether it finds known bugs, so it was first run on `c883f58`.

| version | workers | seeds | statements | differences |
| --- | --- | --- | --- | --- |
| `c883f58` | 8 | one | 4,019 | 298 |
| `c883f58` | 40 | 1 | 4,019 | 256, among them an exchange that was read twice |
| corrected | 8 and 40 | 712 to 719 | 260,818 | 1, which is explained below |
| `d7d243d`, after the rearrangement | 8 | 800 to 807 | 321,004 | 0 |
| the same | 40 | 808 to 819 | 120,336 | 0 |

Of the 298, 74 were in `WITH` queries, 54 in correlated subqueries, 38 in definitions, 35 in frames,
32 in `UNIQUE`, 32 in other clauses, 24 in regular expressions, 7 in changes within `WITH` and 2 in
operators. In the clean runs, PostgreSQL did not support 2.0% of the statements, and we did not
support 1.7%.

**One template was narrowed.** `corr`, `regr_slope` and `regr_r2` divide by a variance. Over equal
values that is nothing but rounding error, which depends on the order of rows that tie. Seed 715
found this. These three are now generated only over a total order, where the digits must agree.

## On `0c143543`, beside other work

These runs had the lowest priority, on 32 cores whose load average rose from 16 to 770. The seven
that finished compared 38,311 statements, and found no difference. Three more were interrupted
before they printed their counts. Those had found no wrong answer, but three timeouts.

| options | seeds | statements | kills | failures |
| --- | --- | --- | --- | --- |
| none | 11000 | 10,108 | 0 | 0 |
| `--shared-processes` | 11001 | 6,067 | 0 | 0 |
| `--miniature --kill` | 12000, 12001 | 8,877 | 157 | 0 |
| `--miniature --shared-processes` | 13000, 13002 | 8,833 | 0 | 0 |
| all three | 13001 | 4,426 | 49 | 0 |
| `--miniature --kill` | 12002 | interrupted | unknown | 0 |
| all three | 13003 | interrupted | unknown | 2 timeouts |
| `--little-memory` | 14000 | interrupted | 0 | 1 timeout |
| `--little-memory`, on the earlier `c83256be` | 4, and round 0 of 3 | 832 | 0 | 1 timeout |

**The timeouts** are of two minutes, and each ended its round. In each, the statement's usual plan
had already given the right answer.

| seed and round | plan | run again alone |
| --- | --- | --- |
| 4 0 | compiled | It took 3 to 5 s, and agreed. Four at once took 8 to 40 s each, so it probably queued behind other rounds. |
| 14000 3 | without the optional rules | It took 63 s at a load of 680, and at most 12 s of the gateway's processor time. |
| 13003 5 and 10 | without the optional rules | Both are `max` in a subquery that is correlated by `<`. Round 5 agreed, with and without `--kill`. **The cause is not known.** Kills may have restarted a slow statement again and again. |

**Seed 3 does not hang.** With `--little-memory`, its round 0 had seemed to stall at statement 119.
But those runs had been cut off from outside after 60 to 80 s, and the round takes about three and a
half minutes on a busy machine. All its 200 answers agreed. That statement returns 245,594 rows in
0.75 s, against PostgreSQL's 2.2 to 2.6 s, and the fuzzer asks us for it four times.

**The [merging join](merging-with-blocks.md) with little memory** was checked by hand, since the
fuzzer's large table has only a dense key. With 128 MiB, a table of 6 million rows and two sparse
keys was joined to between 0.42 and 6 million rows, in five ways. All 35 answers agreed with
PostgreSQL's. Profiles showed both merging and spilling, though merging was only a small part.
