# A million statements beside PostgreSQL

**The problem.** 8,000 random statements and all of TPC-H and TPC-DS agreed with their references. But the fuzzer's tables have at most
30 rows, so its plans gathered nearly everything at the gateway, and what large tables go through was never compared.

**Options.** Large tables would make every statement slow, and PostgreSQL's nested loops endless. Instead a session can
`SET force_plan_shape` to `sifting` or `exchanging`, which lowers the planner's thresholds to nothing. Three rounds in five do.
Without it, 100,000 statements showed four differences. With it, the next 150,000 showed 98, of which 96 were in rounds that exchanged.

**What was wrong.** Each has a case in `tests/sql` or in the tests of `crates/query`.

| effect | cause | whose |
| --- | --- | --- |
| a window's `FILTER` was ignored on workers | it is left out of an encoded plan | DataFusion |
| rows were missing from a `UNION ALL` | a relay that proved too large was run again, and its joins remembered the first run | ours |
| `WHERE c = id` passed every row, if `c` was a subquery's constant null | the scan had accepted the condition, and did not know it once it was simplified | ours |
| groups were merged | a column that was once unique was taken to determine the others of a later `GROUP BY` | DataFusion |
| `ORDER BY` a running `min` left nulls first | it was taken to be sorted already | DataFusion |
| `char(n) IN (..)` counted the trailing spaces of `text` constants | PostgreSQL gives several constants the value's type | ours |
| an extra total of nothing from `ROLLUP` within a `UNION ALL` | its rows lay on one worker, so the totals were not merged, but every task gave one | ours |
| an internal error from `PARTITION BY` an expression | its order was not recognised | DataFusion |
| no answer, and a gateway that grew past 15 GB | three levels of correlated `NOT IN` multiply the plan; such plans now get `0A000` | ours |

Reading the rule behind the third showed that DataFusion also mistakes the strictest of two comparisons when a constant is null or on the left.
[The dialect's note](../docs/design/dialect.md) says how each is avoided.

**The runs.** 570,000 statements had been compared since the first of these corrections when the last was made.
