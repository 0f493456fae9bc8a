# Loaders' small writes

**Problem.** Only prepared `VALUES` lists were cheap. A list with its values in the text was parsed
and bound cell by cell, each time. A `COPY` of ten rows took the bulk path, as did `INSERT ..
SELECT` from `unnest`, `MERGE` and `IN (VALUES ..)`. A statement that called `now()`, even through a
column's default, was planned again at each execution.

**Literal lists.** [Lifting literals](../crates/syntax/src/shape.rs) gives one plan for each
length of list, and for each pattern of nulls and signs in it, so long lists would seldom repeat.
Instead the list is replaced by one row of parameters, and the keyed path evaluates that row once
for each row of literals. One plan then serves every length.

- Rewriting the list as `unnest` of arrays would have needed no change to the keyed path. But a
  literal in an `INSERT` takes its type from its column, which is not known when the text is read.
- A literal is converted only where reading its text as the parameter's type is sure to equal the
  binder's conversion. For anything else, and for any error, the original text is run. So the
  shortcut decides no question of validity, as the keyed path does not.
- The first version had a lexer of its own. It now reads the skeleton that the lexer for shapes has
  already made.

**Small `COPY`.** Nothing is written until the stream ends or fills a block of 1 MiB. Up to 2,000
rows then go through the same code as an `INSERT`, and are checked against `UNIQUE` and foreign keys
by their values, without a lock on the table. The limit is reasoned, and not measured.

**Rows that come with the statement** in a subquery are the same *source* that `UPDATE .. FROM`
already had. `INSERT .. SELECT` evaluates its list over them, and `MERGE` sorts them by one call for
locks. Whatever is unusual, such as two rows of a `MERGE` with one key, is left to the bulk path
before anything is changed. `ON CONFLICT` on a `UNIQUE` constraint other than the primary key still
takes the bulk path, since no index leads to the conflicting row.

**The time** is now an input of a keyed plan, like a parameter.

## What a statement of 200 rows costs

Each form was run 60 times with 150 to 250 rows in its text, on 16 workers, with release builds. The
figures are processor milliseconds for each statement, from one run of each on a heavily shared
machine. The later build also has the [cheaper messages](cost-of-messages.md) and the newer commit
protocol, so the gateway's share says more about the changes above than the total does.

| form | total at `c883f58` | total now | gateway at `c883f58` | gateway now |
| --- | --- | --- | --- | --- |
| `INSERT .. VALUES` | 39.0 | 23.8 | 6.7 | 3.2 |
| with `ON CONFLICT DO NOTHING` | 36.5 | 20.8 | 6.5 | 2.8 |
| an upsert that adds | 42.3 | 23.2 | 7.2 | 3.3 |
| with an identity column and `now()` | 47.2 | 20.2 | 10.8 | 3.2 |
| `COPY` | 60.8 | 19.2 | 8.3 | 2.3 |
| `INSERT .. SELECT` from `unnest` | 69.3 | 22.7 | 13.7 | 3.8 |
| `INSERT .. SELECT` from `VALUES` | 69.0 | 19.8 | 16.3 | 3.0 |
| `UPDATE .. FROM (VALUES ..)` | 42.3 | 29.2 | 7.0 | 3.7 |
| `DELETE` by a list | 39.8 | 31.8 | 6.2 | 4.5 |
| `DELETE .. IN (VALUES ..)` | 98.5 | 31.0 | 20.2 | 3.7 |
| `DELETE .. = ANY (..)` | 36.5 | 33.8 | 5.3 | 4.0 |
| `MERGE` | 101.0 | 42.7 | 24.7 | 5.8 |

The forms that took the bulk path now cost about a third of what they did, and the way a statement
is written matters little. The forms that were keyed already gained much less. Rows that fall on
every slice still cost a message and a sync at every worker, and at its standbys.
