# Can a newcomer follow the code?

An independent review followed one query and one commit from
[the architecture](../docs/architecture.md) through the source, at `04deaca`. It also checked two
changes to fault tests. It only read the code: nothing was built or run. It did not follow the
rollback or the failover, and did not open the binder or the files for stages, materialization,
runtime filters and delivery.

## What was mended

The architecture differed from the code in these places:

- Its query joins `store`, which takes a gateway broadcast. It listed that under other queries.
- It did not say that a writer's snapshot moves, or that a plan is cached for each parameter value.
- It said that writes are durable on both copies, which holds only while both are current.
- It said that a dead gateway blocks nobody. Its locks stay until the slices resolve its orphans.
- It said that a failed task goes to the other copies, which holds only until its first page.

The glossary gained eight entries, and further meanings for thirteen others. Twenty comments that
needed a second reading were rewritten.

## Names that remain

| name | the trouble with it |
| --- | --- |
| `Attempt` | It is a try at a query, storage's ready-or-cold result, and a counter in replication. |
| `Phase`, `Stage`, `Session`, `Watermark` | Each has a second meaning in `fallback`. |
| `Cursor`, `hold`, `lower`, `confirm` | Each has three or more meanings. |
| `Prepared` | It is a statement in `sql`, and a state of two-phase commit in `transaction`. |
| `Job::leader`, `Job::repeatable` | They mean neither Raft's leader nor a repeatable subplan. |
| `check_reads`, `Request::Check`, `is_check` | The prose calls this validation. |
| `stamps` in the council's client | These are timestamps, and not the stamps of a segment. |
| `query` in storage's scans and views | It is a `ScanPlan`. |
| `KeysBySlice::parts`, `is_backlogged` | They do not mean the glossary's part or backlog. |
| `sifting`, a value of `force_plan_shape` | It is a private word for runtime filters, and users see it. |

## The fault tests

**The query crate's tests are as strict as at `c883f58`.** Their faults, sizes, timing, queries and
assertions are unchanged. Both the answer and the expected answer now come through our binder, so
these tests cannot catch its mistakes; before, both came through DataFusion's SQL planner. As
before, no fault test asserts that its plan really has a shuffle.

**`2c1d76d` is stricter than its parent in the simulator, and as strict as `c883f58` in every regime
that existed then.** Its two allowances apply only to the new regime of packet loss. There, the
excuse for a rollback is wider than its reason. It accepts any `40001`, including a failed
validation, and lasts until the next round begins. No test of the checker covers it.

**The bench's `stale-return` is as strict as at `c883f58` only in a cluster of two.** In a larger
one it rightly demands a takeover instead of refusals, and then allows no error, which is stricter
than its parent. But until the takeover, requests for the affected rows are not held to the limit of
10 s, and their refusals need not name the workers. The takeover itself may last as long as
`--patience`, which is two minutes by default. The limit of 10 s should apply in that window too.
[The promises](../docs/promises.md) still cite `stale-return` as a check of prompt refusals, which
it is only with `--cluster-size 2`.
