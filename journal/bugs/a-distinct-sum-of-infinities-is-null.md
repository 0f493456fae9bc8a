# `sum(DISTINCT n)` of only NaN or infinities was null

**Found by** an independent review of reuse, by a model.

**How it showed.** `sum(DISTINCT n)` and `avg(DISTINCT n)` gave null for a group without a finite
`numeric`.

**Cause.** The total is rounded to the greatest scale of its terms, and those values have none.

**Fix.** That scale is then zero.

**Test.** `tests/sql/extreme_values.slt`.

**Cost.** None.
