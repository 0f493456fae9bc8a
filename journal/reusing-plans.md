# Planning each shape of statement once

**The problem.** Plans were cached by their text and their values. BI tools and loaders write the
values into the text, and a prepared query was optimized again for each new value, so nearly every
short statement was parsed, bound, optimized and distributed. At `c883f58` a stock level with its
name, which reads two rows, took 2.4 to 2.9 ms of processor time at the gateway alone. PostgreSQL
takes 0.16 in all.

## Which literals may be left out of the key?

1. *All of them, with a list of exceptions:* `GROUP BY 1`, `LIMIT`, `round(x, 2)`, type modifiers,
   and so on. The binder looks at a literal's value in dozens of places, and a place that was
   missing from the list would give a wrong answer. Not built.
2. *Plan with the real values, and record which were looked at.* That is right by construction, but
   DataFusion's optimizer reads literals in rules that we do not own. Not built.
3. *Lift whole constant expressions out of a few positions, and keep every other literal in the
   key.* A position that is missing from this list costs only speed.

We took the third. The positions are the operands of comparisons and the values assigned to columns.
There SQL gives a parameter the meaning of a literal, so a statement's shape is simply a prepared
statement, and the keyed path needed no change.

A constant is bound again at each execution, by the ordinary binder. That is what makes
`DATE '..' + 3`, `TO_DATE(..)`, `now()` and a string in the session's zone right without a rule for
each. It was 4% of the gateway's time in a query with two date expressions. Every decimal becomes a
plain `numeric`, or an `INSERT` would have a plan for each combination of precisions.

The literals are found by a lexer of our own, which gives up on any spelling that it is unsure of. A
literal leaves the key only if the parser found the same token at the same place. A test compares
the two on all 248,832 strings of five awkward characters.

## What did hiding the values cost the optimizer?

We read its rules for any that would mistake a placeholder, and found these.

- It intersects two `IN` lists by comparing their items as written, so `$1` and `$2` would be taken
  to differ, and rows would be lost. A list with parameters is hidden in a function until its values
  are known.
- It carries a test of a join key across an outer join only if it can evaluate the test. We do that
  for parameters ourselves.
- It cannot factor out a condition that is common to the branches of an `OR`, since each copy is a
  parameter of its own. Rather than chase such cases, a generic plan is compared once with the
  custom plan for the same values, and is kept only if both have the same filters and joins.

That comparison plans a statement twice, so it is made only for a shape that has recurred, for the
same user. A statement that never recurs costs what it did, and a pass of the lexer.

## Reusing the distributed plan

The planner is adaptive: it fetches a join's small side, and plans the rest for those rows. A
second, non-adaptive planner for short queries would have had to be tested and kept as good as the
first. So the one planner notes what it fetched and which scans it restricted by that, and a later
run repeats only those steps. A plan that used fetched rows in any other way is not kept.

The planner also concludes things from a filter. Two scans are co-located if both fix their
distribution columns to *equal* values, and a group needs no exchange if a list has *one* value.
Those facts are in the plan's key, with the order of magnitude of each scan's rows.

At first a value outside a scan was in that key too. Of 49 queries in the styles of BI tools, nine
were then distributed again nearly every time, for a `<>`, a `NOT IN`, a `HAVING`, a `CASE` within a
sum or a `VALUES` list. Now such a value is the argument of a function that the planner cannot see
through, and the few operators that hold one are rebuilt. We did not keep the values in a task-local
variable, which would have needed no rebuilding: DataFusion may evaluate an expression on another
task.

We had expected to cache the encoded fragments as well. Meanwhile workers with few rows came to send
them as they are, so a short query's fragments are not encoded at all.

## The threads

With planning gone, half of the gateway's time was in the protocol threads, and a third of it in the
kernel: each step of the query woke a thread of the quick pool, which woke one back. A query with a
reused plan now runs on its session's own task for its first millisecond. Its checkpoints had to
learn to consult the session's budget too, since the task that would have cancelled it is the one
running it.

That puts some work of queries on the threads that carry commits. We ran a small `stampede` with
text dashboards each way, alternately: 4 workers, 200 analysts and 4,000 changes a second, on eight
cores that were shared with other work, with a debug build.

| | queries a second | basket p50 / p99, ms |
| --- | --- | --- |
| in the quick pool | 594; 457 | 22 / 58; 24 / 163 |
| on the session's task | 756; 704 | 33 / 85; 40 / 120 |

The feed kept its rate in all four runs. When the cores are full, baskets wait about half as long
again, and a quarter to a half more queries are answered.

## What it gained

Milliseconds of processor time for each statement, at the gateway and in all, in three alternated
runs of release builds. There were 16 workers, 5 million sale lines and four clients, which wrote
random values into the text. The machine's load average was over 300, which inflates every figure.

| | `c883f58` | `plan_cache_mode = force_custom_plan` | now |
| --- | --- | --- | --- |
| a stock level with its name: gateway | 2.56, 2.37, 2.90 | 2.28, 2.29, 1.89 | 0.56, 0.61, 0.69 |
| in all | 3.81, 3.49, 4.18 | 2.72, 2.67, 2.19 | 0.79, 0.86, 0.96 |
| a store's week by category: gateway | 5.23, 5.97, 5.69 | 4.77, 4.16, 4.53 | 1.72, 2.20, 2.43 |
| in all | 12.7, 15.5, 14.2 | 8.03, 6.92, 7.57 | 3.82, 4.79, 5.30 |
| a product's day by region: gateway | 4.49, 4.99, 4.94 | 3.93, 4.13, 4.61 | 1.52, 1.99, 2.06 |
| in all | 10.1, 11.3, 11.0 | 6.44, 6.61, 7.44 | 3.18, 4.12, 4.43 |

The last two columns are one program, which also has the work on the workers' side up to that point.
The aim was a fifth, and the stock level came to between a quarter and a fifth. In its profile,
lexing, binding constants and filling in the plan are together about 7% of the gateway's time. The
kernel is 35%, for the messages to the client, the council and one worker. Most of the rest is
spread thinly over starting and running DataFusion's operators. The other two queries also send a
message to each of the 16 workers.

## What the tests found

The SQL tests run once more with every query sent three times, and the differential fuzzer repeats
statements with other values, from two sessions, and across DDL and changes of zone.

- `code = ANY (array)` did not ignore the padding of `character(n)` unless the array was a literal.
  Prepared statements had always had that bug, and lifting would have given it to text too.
- Five answers in 12,124 differed because PostgreSQL went on using a prepared plan after a temporary
  table had taken its table's name. We look the name up again, and the fuzzer no longer asks.

## What is still planned each time

A query whose varying literal is in its select list, in a `LIKE` or in the arguments of
`generate_series`, and one with a materialization. A bulk change. And each user has plans of their
own, since privileges are checked while binding.
