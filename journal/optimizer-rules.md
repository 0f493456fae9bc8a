# Which of DataFusion's rules run, and what do they assume?

**The problem.** Random queries found few of the worst wrong answers. Those came from rules whose
premises are false for some plan of ours. So each logical rule of DataFusion 55.3 was read, and
queries were written against its premises.

**The decision.** Only the rules that `RULES` names in `crates/rewrite/src/optimizer.rs` run, so a
new release adds none unread. Nine are off. They serve subqueries, which the binder never leaves in
a plan, fields of structs, computed grouping keys, or options that are off. No physical rule of
DataFusion runs, and what its operators infer about order is [not
trusted](bugs/rollup-keeps-its-inputs-order.md).

| rule | what it assumes | where that is false |
| --- | --- | --- |
| `simplify_expressions` | that no operand fails; that lists are sets; that `0` and `-0` differ; what is never null | guarded `CASE`, `IN` lists and zeros, which are all corrected. No column was found to be wrongly taken for never null |
| `eliminate_join` | unique keys; that `DISTINCT` is blind to repeated rows | keys are forgotten, and plans with volatile calls keep their joins |
| `replace_distinct_aggregate`, `eliminate_duplicated_expr`, `optimize_projections` | unique keys; that two equal projections are one | keys are forgotten, and the binder's names are fresh |
| `extract_equijoin_predicate`, `eliminate_cross_join` | that all joins treat nulls alike; that each key finds a join | no join matches nulls, and wide keys stop the rule |
| `eliminate_outer_join` | that a strict function gives null for null | nowhere that was found |
| `push_down_filter` | that a test neither fails nor varies; that a grouping of no rows has none | [tests copied across a join](bugs/test-copied-across-a-join.md), [merged filters](bugs/subquery-test-does-not-guard.md), volatile tests and grand totals, which are all corrected |
| `push_down_limit`, `eliminate_limit` | that a projection has no effect; that counts do not overflow | `nextval` beneath `OFFSET`, and [huge limits](bugs/limit-and-offset-overflow.md) |
| `common_sub_expression_eliminate` | that adjacent windows are independent; that an aggregate's argument is always needed | [`DISTINCT ON`](bugs/distinct-on-a-window-fails.md) and [`FILTER`](bugs/filter-does-not-guard-its-aggregate.md), both corrected |
| `single_distinct_aggregation_to_group_by` | that a sum of sums has the same type | the type of a decimal sum is pinned |
| `optimize_unions`, `eliminate_filter`, `propagate_empty_relation` | that a union's branches name their columns alike | nowhere that was found |

**What remains.** A test is pushed beneath a join, where it may fail for a row that the join would
have dropped. PostgreSQL does that too, and in both [`OFFSET 0` or
`MATERIALIZED`](bugs/offset-0-is-no-fence.md) prevents it. In PostgreSQL so does naming a `WITH`
query twice, which here does not.

**DataFusion 56.1** was compared with 55.3 for these rules, and for the expressions, joins, sorts,
aggregates and windows that we run. Its new comments and tests name what it corrects, and queries
were written for those that our plans can reach. Besides `IN` lists, zeros and orderings, one more
gave wrong answers here: [a `RANGE` frame across batches](bugs/range-frame-misses-later-peers.md). A
`PartialReduce` aggregate that claims its input's order does no harm, since no aggregate's order is
trusted.

**The operators** go wrong at the edges of batches and spills, which the fuzzer's small tables never
reach. So it was also run, with the SQL tests, on a build whose constants had been lowered by hand:
batches of three or four rows, every join through the disk, sets that forget at once, spills at
random, and every operand taken for large. About 12,000 statements gave no wrong answer. Nor did 60
queries of half a million rows with nulls, NaN, skew and deletions, although two [ran out of
memory](bugs/small-batches-keep-large-buffers.md). DataFusion 55 splits groups when an aggregate of
one nested key spills in its older stream, which runs here only for several keys or sorted input.

**The fuzzer** now also writes chains of sorts, groupings, windows, set-returning functions and SQL
functions, and puts nulls in the columns that place the rows of a table without a primary key. With
`--little-memory` it sends only such chains, over 300,000 rows, to nodes of 128 MiB. Each query that
was answered rightly is sent again with every logical rule off, except the one that finds a join's
keys.
