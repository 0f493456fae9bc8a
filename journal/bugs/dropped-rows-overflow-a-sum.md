# A sum overflowed on rows that its join dropped

**How it showed.** `sum(f)` over a join got `22003` if rows without a match held 1e308. A sum of
intervals got `22008` likewise.

**Cause.** The planner moved the sum beneath the join. It checked that the argument could not fail
for such rows, and not that the total could not.

**Fix.** Sums and moments of floats and intervals stay above the join.

**Why the tests missed it.** No table had values that large only in rows without a match.

**Test.** The last query of `tests/sql/hash_joins.slt`.
