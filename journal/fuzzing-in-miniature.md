# How does the fuzzer reach the caches?

**The problem.** Independent reviews, by models, found three bugs in plain reports: a `max` that
ignored its `WHERE`, a view's totals that missed updates, and a `CASE` that did not guard another.
[The fuzzer](differential-fuzzer.md) passed all three. Its tables were too small for an adaptive
index or a cached aggregate, it seldom repeated a query, and it excused any number of errors.

| option | for | against |
| --- | --- | --- |
| larger tables | It tests the thresholds that users have, and any release. | Bundles and stretches take millions of rows. Random joins of large tables never end on PostgreSQL. |
| a setting for each threshold | Each could be varied. | There are about fifty, in three crates. |
| one scale for the process | Every random statement takes the paths of large tables. | A new constant is scaled only if somebody remembers to. |

The first is `--reports`, and the last `--miniature`, which divides the thresholds by 256. Limits on
memory and on time are not scaled, nor are DataFusion's batches of 8,192 rows. So spills are still
left to `--little-memory`, and a scan gets more threads only if it happens to be slow.

**Counting shortcuts.** A miniature counts 25 caches and shortcuts, and a run fails if one stays at
zero. Counters in `/metrics` would die with a killed worker, and the simulator's probes would write
a line for every block. So each node logs a count whenever it has doubled.

## Does it find those bugs?

`--reports --seed 1 --statements 2000 --sessions 2` was pointed at the release build of `1edc6bb1`.

| generator | workers | wrong extremes | wrong totals of a view | needless `22012` |
| --- | --- | --- | --- | --- |
| first version | 2 | 14 | 0 | 0 |
| as committed | 4 | 3 | 5 | 73 |

The first version drew each report's form at random, and changed a refund in one repeat of eight or
fewer. Now the forms come in turn, and a refund changes in one repeat of four. The view's bug never
showed on two workers, even in a script that was written for it.

## The excuses

Each kind now has a usual count, and a run fails at six standard deviations above it. The counts
were chosen from the excuses of about 8,000 statements with seed 4901, and from the earlier runs.

| excuse | in 10,000 | what they were |
| --- | --- | --- |
| `0A000` of PostgreSQL | 170 | a full join without an equality |
| `0A000` of ours, for a listed reason | 60 | a subquery of both sides of an outer join; an outer reference beneath grouping sets; a `RANGE` that ends before it starts |
| `0A000` of ours, for another | 1 | none was seen |
| another spelling of an equal value | 30 | `1.0` or `1.00` as a group's key; `0` or `-0` at the edge of a limit |
| an error in a value, only in PostgreSQL | 6 | a division by zero that it makes before the test that guards it |
| an error in a value, only here | 1 | none was seen |
| two different errors in values | 1 | none was seen |

Seed 4902 then had 20,690 statements with `--miniature --kill`, on four workers that were killed 195
times. None differed. PostgreSQL refused 203 and we refused 93, and 8 had another spelling.

A round of reports is allowed no excuse at all. Elsewhere, a bug that is rarer than its kind's
margin still passes, so read the excuses of a long run, which `--verbose` prints.

## Later runs

None of these had an unexplained difference. All were on four workers, with release builds.

| commit | seed | flags | statements | kills | our `0A000` | other excuses, but for PostgreSQL's `0A000` |
| --- | --- | --- | --- | --- | --- | --- |
| `5ecab4d9` | 21001 | `--miniature --kill` | 31,167 | 289 | 105 | 7 |
| `5ecab4d9` | 21002 | none | 30,364 | 0 | 139 | 32 |

The one error of ours alone was `22001` for an `UPDATE` of no rows, whose new value, a `to_char` of
constants, did not fit.

### A million statements

These ran on four workers and eight sessions, at a low priority on a busy machine, in runs of
25,000. None had an unexplained difference. **Only the last two rows are of the final program.**
It differs from `a2acb8a7` in the binding of `BETWEEN`, casts in grouping sets, frames of months,
and clauses outside parentheses.

| commit | seeds | flags | statements | kills |
| --- | --- | --- | --- | --- |
| `a2acb8a7` | 41000 to 41019 | none | 505,812 | 0 |
| `a2acb8a7` | 42000 to 42018 | `--miniature --kill` | 493,323 | 1,373 |
| `7e86a6f9` | 41020, 41021 | none | 50,640 | 0 |
| `7e86a6f9` | 42019, 42020 | `--miniature --kill` | 51,870 | 242 |

Of these 1,101,645, PostgreSQL refused 12,707 with `0A000`, and we refused 3,664 for a listed
reason. Another 23 of our refusals were rarer: 19 plans of over 10,000 steps, and 4 casts of
`real[]`. 569 had another spelling of an equal value. An error in a value was only
PostgreSQL's in 216, and only ours in 36, all `22001`. One had two different errors.

**`--little-memory` has no verdict on this code.** Seed 43000 was stopped after 22 minutes. Its one
complaint, in round 2, was a query with no reply in two minutes. Run again, it was PostgreSQL that
was still working, and we answered in 0.3 s.
