# One account of effects, and subqueries that are run row by row

**The problem.** The binder made a join of every subquery, and then imitated PostgreSQL's order of
rows on top: by tags, places, postponed calls, probes and checks. About ten predicates decided what
was volatile or could fail, each by a list of names, and they disagreed. Nine known issues and two
wrong answers came from this, and each fix had added a case.

## Effects

Each function declares them, and [`Effects`](../crates/functions/src/effects.rs) sums them up. It
names the sequences too, as a set of 128 bits. Without that, `nextval('batch')` beside a serial
column would look like two calls that can see each other, and a bulk insert would go row by row.

Nearly any arithmetic can fail. These were the ways to let an earlier test protect it:

| option | verdict |
| --- | --- |
| `CASE` around every test that can fail | It filters and scatters each batch, and makes the earlier tests twice. Kept for divisions, casts of text and draws |
| run the statement again, carefully, after an error | Free, but rows that have been sent or numbers that have been drawn cannot be taken back |
| compute whole columns, and use the `CASE` only for a batch that fails | Chosen. The planner looks through it, so estimates and scans' conditions are as before |

## Subplans

| option | verdict |
| --- | --- |
| an `Apply` node for each subquery, with a guard | The guards, and the order among a select list's calls, would stay the binder's work |
| a function that blocks its thread while the subquery runs | It needs a thread for each such statement, outside the pools |
| a function that fails until its node has run the subquery, and an expression that is then computed again from remembered values | Chosen. DataFusion's own `CASE` and `AND` decide what is reached |

A subplan's arguments are the parameters of a generic plan, so a run plans nothing, and a key picks
one slice. Null arguments, and a subplan with a materialization, are planned for each run.

**Not every volatile subquery is a subplan,** although that was the first idea. `UPDATE t SET x =
(SELECT price * random() FROM p WHERE p.id = t.p)` is ordinary, and as a join it is right, and a
hundred times as fast. One test has ten billion pairs of rows that only a hash join can avoid. So a
subquery with nothing but `random()` and its like is still joined, if its calls can be made to
depend on the outer row by moving its conditions down.

**Overlapping the runs of several rows** was not done. A run that is under way holds an admission
slot, and would go on holding it while a cursor is idle.

**A statement is bound twice** if the order of its calls shows. Whether `(SELECT currval('s'))` may
be a join depends on a default that is added after its query has been bound.

**What failed.** A union was no longer read in turn, because the node that replaces a projection did
not show its calls. A subplan in a `CASE`'s test no longer guarded a joined subquery, which is now
run in its place too. Two statements that had been refused got an answer that PostgreSQL gives only
under another plan: a join may hash the side that reads a number, or never read a `WITH` query. They
are refused again. `CREATE TABLE AS` was at first not bound twice, so any path that is not now gets
`0A000` in place of a wrong number.

## What was removed

| removed | lines | added | lines |
| --- | --- | --- | --- |
| `drawn_numbers`, with its disputes | 960 | `turns`: what must not read ahead | 440 |
| `volatile_lists` and `pairing` | 420 | `subplans` in the binder: what is not joined | 260 |
| `other_mentions` | 170 | `Subplan` and `Apply` | 270 |
| the postponed calls of `listed_rows` | 160 | running them, in the engine | 430 |
| turns, tags and late joins of functions' bodies | 300 | probes, now only for `RETURNING` and upserts | 80 |

With the smaller edits that is 2,310 lines removed and 2,190 added, far from the saving of 1,600
that was hoped for. Lazy joins and lazy `WITH` queries are needed to keep the answers that the
probes gave. `Effects`, the guard for rare failures and the [refusals of missed
changes](bugs/own-changes-are-missed.md) added 740 more, so the whole is 620 lines longer. `in_turn`
stays, since it is what lets a `LIMIT` end a list.

Six known issues are closed, two have become narrower, and no wrong answer is left among them. Of
the 30 statements in `tests/sql/numbers_in_turn.slt` that were refused, 18 are answered.

## What got slower

In milliseconds, on four workers that share four cores of a busy machine, with debug builds. Each
figure is the worse of two runs.

| statement | rows | before | after |
| --- | --- | --- | --- |
| a function that joins random letters over a series | 10,000 | 270 | 3,090 |
| a function that finds a row by key, and calls `nextval` | 2,000 | 68 | 1,220 |
| the same with `random()` | 2,000 | 54 | 1,200 |
| a correlated `price * random()`, still a join | 200,000 | 730 | 750 |
| a correlated `ORDER BY random() LIMIT 1`, still a join | 2,000 | 1,090 | 1,020 |
| `nextval` and `currval` in one select list | 50,000 | 1,080 | 1,210 |
| an insert with a serial column and `(SELECT nextval('batch'))` | 300,000 | 580 | 740 |
| a filter of two tests with arithmetic | 1,000,000 | 46 | 48 |

So a volatile function whose body is a query costs 0.3 ms a call, or 0.6 ms if it reads a table,
which is 11 to 22 times as much as before. The other differences are within the machine's noise.

## Review

An independent review compared about 140 new statements with PostgreSQL and with `c70c74a5`, and
6,057 random ones with PostgreSQL, of which none differed. A subplan's reads were locked and
validated in five kinds of write skew, and checked for privileges. Forty-eight such statements at
once did not deadlock on their slots, and a query and an insert each outlasted a worker's death.

A function that makes no volatile call is still joined, whatever it is declared to be: a lookup for
a million rows took 0.14 s before and after. The review changed these:

- A function's body that only calls `random()` or its like over the rows that its arguments pick is
  joined again, as the same subquery is. For 100,000 rows it had gone from 3.3 s to over 10 s. So
  the third row of the table above no longer holds.
- A joined subquery [gave one value to a whole set](bugs/subquery-beside-a-set.md).
- A volatile subquery with grouping sets or a `LIMIT` that is no constant was refused if its calls
  depended on the outer row. It is now a subplan.

These are still slower than in `c70c74a5`, at about 0.2 ms a row in an optimized build: a correlated
subquery with `nextval` (0.44 s for 100,000 rows before, about 20 s now), and a volatile function
with constant arguments, in `ON`, or of the form `RETURN (SELECT ..)`. Such a function is still
refused in a `FULL JOIN`'s `ON`. Two needless refusals of locking cursors became known issues.
