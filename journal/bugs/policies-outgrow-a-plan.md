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

**What remains.** The plan still doubles with each such subquery, so an upsert under two such
policies reaches the limit.
