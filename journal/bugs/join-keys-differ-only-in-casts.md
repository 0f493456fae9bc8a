# A join was refused if two of its keys differed only in their casts

**How it showed.** `ON k IS NOT DISTINCT FROM narrow AND k IS NOT DISTINCT FROM wide` got `0A000`,
"Projections require unique expression names", if `wide` had a wider type than the others. So did a
correlated subquery with one such comparison, where decorrelation added the other.

**Cause.** DataFusion computes each key of a join as a column. It names that after the expression
and leaves out the casts within it, so the two keys had one name.

**Fix.** The keys of such a join get names of their own, just before the physical plan is made.
Other plans stay as they were.

**Test.** `tests/sql/join_keys_with_casts.slt`.

**Cost.** One more pass over the logical plan.
