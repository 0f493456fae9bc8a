# The latest earlier row, and recursions that follow a key

**The problems.** "The latest rate before each sale" is decorrelated into a join of all earlier
rates, which were cut only afterwards. A recursion read and gathered its whole table in each round.
The tests missed both because the answers were right, and their tables small.

The first figures are those of the report, on four cores. The second are waits on 16 workers.

| query | before | now | PostgreSQL |
| --- | --- | --- | --- |
| 100,000 sales and 20,000 rates | 90 s | 0.07 s | 0.5 s |
| 400 rounds by the key of 2 million rows | 86 s | 0.29 s | 0.01 s |
| a running balance of 20,000 rows | 50 s | 0.6 s | 0.03 s |

## The nearest matches

The loop join already sorts its index by a bounded column. It is now told that each right row needs
only its first few matches in that order, and tries its candidates from one end. The rank or the
`max` above stays, so the join may give too many pairs, and any plan may ignore the hint.

- *An as-of join made by the binder* would serve one spelling. This serves `LIMIT`, `LATERAL`,
  ranks and `max`, with any further condition.
- *A marker in the join's condition* would travel with the join. But the join order could move it
  to another join, where it would drop pairs that matter.

It does not help where the order is of another column than the bound, or of an expression.

## Recursions

- *Hashing the table once* makes a round cost 30 µs, but the table must fit at the gateway.
- *Asking for each round's keys* fits any table, but a round costs a round trip, or 0.7 ms.

Both were built, and the planner chooses by the table's size, at about 200,000 rows. A walk of five
rounds over a table just under that size therefore reads all of it once. Searching first, and
hashing once the rounds have cost as much, would be better. It was not built.
