# One path for a statement

**Problem.** A statement ran in eight ways: as written, by shape, by template, prepared, prepared
and lifted, as bound, early, or locking its sources. They were spread over six files. Six call sites
fell back by parsing the text again. `Session::answer` interleaved two budgets for retries with six
checks, some of which `prepare` and `copy_done` repeated by hand. The copies had drifted: [a
template lost its time zone](bugs/prepared-list-changes-zone.md), and a shape did not.

**Choice.** `session/run.rs` has the whole path in about 250 lines: parse, try the candidates,
confirm, retry. A *candidate* is a tree, a plan and the parameters' values, and one function runs
them all.

| before | after |
| --- | --- |
| `Command::Templated`, and its own describing and running (92 lines) | a template is a `Shortcut`, as a shape is, and supplies a candidate |
| `run_plan`, `run_plan_repeatedly`, `run_generic`, `run_as_bound`, `dispatch_as_bound`, `try_template` | `run_candidate`; the others only find a plan |
| six calls of `as_written` | three: to describe, to run, and to compare a generic plan with a custom one |
| `confirm_snapshot`, `confirm_answer` and `check_draws`, combined in four ways | `confirm` |
| two ranges of retries, tested in two conditions | `may_retry` |
| three callers built a key and a closure for the planning thread | `make_plan`, with a `Purpose` |
| `ExecutionPath::{Unbound, Rejected}` | a plan may have no path, and the cache may hold `Planned::Rejected` |
| `Session`: 16 fields, in a file of 591 lines | 12 fields, in 282 lines |

**Not chosen.** Both were reasoned, and not built.

- A list of candidates made at parsing, and a loop over it. Each candidate depends on the one before
  it: a generic plan's key has the types that the shape's plan found. An iterator would have to own
  the tree and the values, which are now borrowed, and so add clones to every short request.
- Deciding retries in `Transaction`. Whether the client has seen anything, and whether there is a
  savepoint, are facts about the session.

**What it removed.** The crate is 53 lines shorter, where a review had guessed 400. Most of what the
ways did was distinct work, which has only moved. New types and two new files' headings took
back much of the rest.

**Cost.** None that could be measured. These are the gateway's microseconds of processor time for a
request from `pgbench`, with four clients and four workers. Each is the median of five alternating
runs of a `dev` build, on four cores of a very busy machine. Most runs are within 20% of their
median. The later build also had an unrelated change to the admission of queries.

| request | before | after |
| --- | --- | --- |
| read by key, prepared | 277 | 266 |
| read by key, as text | 286 | 276 |
| update by key, prepared | 536 | 514 |
| insert of three literal rows | 617 | 604 |
| aggregate, prepared | 1,002 | 1,003 |
| aggregate, as text | 996 | 964 |

**An independent review** compared the checks one by one with the old code, and found none lost and
no new way to run a statement again. `prepare` now also repeats after a refresh of the catalog whose
confirmation passes, which no client can see. A script of 99 steps, with templates, portals, cursors
and `COPY`, differed from PostgreSQL in two ways, as it did before. A suspended `INSERT ..
RETURNING` counts all its rows in its tag, and a changed result type is refused at `Execute` and not
at `Bind`. Six clients beside constant DDL and a killed worker lost and repeated no change.
