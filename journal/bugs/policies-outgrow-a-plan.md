# A change of one row under a policy had too large a plan

**Found by.** An independent review of roles, privileges and policies, by a model.

**How it showed.** Under one policy that called a function with an `EXISTS`, an upsert or a `MERGE`
got `0A000`: more than 10,000 steps. Under two, so did an `UPDATE`.

**Cause.** A policy for all commands was bound once for the command and again for `SELECT`, on the
same row. Each subquery that needs a dependent join doubles the plan so far.

**Fix.** A condition is bound once for each row that is tested.

**Test.** [`policies_of_locks.slt`](../../tests/sql/policies_of_locks.slt). The earlier policies had
only subqueries that are lifted into a join.

**Cost.** None.

## Several such policies

The plan still doubled with each such subquery, so an upsert failed under two policies, an `UPDATE`
under four at most, and a query under five. A subquery's outer values are now read from beneath the
joins of earlier ones. That alone did not help, since each policy's subquery is guarded by the
answers of the others, and so needs those joins. Dropping the guards only in the step that
overflowed gained one policy. So a statement that is too large is now planned again, with each
policy testing every row.

**Cost.** In such a statement a policy's subquery can fail on a row that another policy has decided.

## Five or more

An upsert tests its rows in three steps, whose sizes multiply. So it still reached the limit under
five such policies, a `MERGE` under eight and an `UPDATE` under twenty. A statement that is too
large for the second time is now planned a third, with each policy's subqueries as subplans, which
copy nothing. All three work under twenty.

**Test.** The same file, under thirteen policies.

**Cost.** Such a statement runs each policy's subquery once for each row that it tests, from the
gateway, so a bulk change is slow. It was refused before.
