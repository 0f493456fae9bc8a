# Joins on any condition, skewed keys and distinct counts

**The problem.** Ordinary SQL failed or crawled on four workers of 512 MiB. Two `count(DISTINCT ..)`
of 4 million rows got `53200`, because every set went to the gateway. So did a left join whose key
was mostly null. Joins on `OR`, `BETWEEN` or `= ANY`, and `NOT IN` of two columns, tested every
pair, at about 3 ns each.

**Why the tests missed it.** The answers were right, and the fuzzer's joined tables had 30 rows.

## Joins without keys

Only the last option was built.

1. *A rewrite for each form:* `OR` as a union of joins, `= ANY` as an `unnest`, a range as buckets.
   These would shuffle. But a union reads its inputs twice, outer joins need row ids, and buckets
   need a width that nobody knows.
2. *Splitting `NOT IN` by the side that has nulls.* It is still quadratic if half the rows have one,
   and the planner takes every stored column for nullable.
3. *One operator that weakens the condition to what an index can answer.* It serves every form and
   kind of join. A mistake in an index can only omit pairs, since the whole condition is tested on
   what it proposes. Its cost is that one side is still broadcast.

It replaced DataFusion's nested loop, whose [spilling lost
rows](bugs/loop-join-loses-rows-when-memory-is-short.md). "Equal or both null" has a rewrite too,
since it is a true key and can be shuffled.

## Skewed keys

Dealing rows out in turn would be evenest. But a task that is run again may find its rows in another
order, and must still send each reader the same ones. So a producer sends all of its spread rows to
the one consumer that its own number picks.

## Distinct counts

One pass could repeat each row for each distinct argument, with a tag. It would hash wide keys that
are mostly null, and keep the other aggregates' states once for every distinct value. Separate
passes hash only their own columns, and move nothing if the rows already lie by their argument. They
read the input several times, so a costly input is materialized first.
