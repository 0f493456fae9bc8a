# A `CASE` did not guard the first condition of a `CASE` within it

**Found by** an independent review of storage and scans, by a model.

**How it showed.** `sum(CASE WHEN quantity <> 0 THEN CASE WHEN total / quantity > 1 THEN 1 END END)`
got `22012`.

**Cause.** Arithmetic on stored blocks computes every branch for every row, since it cannot fail.
But a branch could be another `CASE`, whose first condition may be any expression.

**Fix.** Within a branch, a `CASE` qualifies only if all its conditions merely compare.

**What was rejected.** Falling back after an error would still compute a guarded call that is slow
or takes all the memory.

**Test.** `a_case_guards_the_conditions_of_a_case_within_it`. The fuzzer's tables were too small for
this path, and it excused an error on one side.

**Cost.** Such an expression is left to DataFusion.
