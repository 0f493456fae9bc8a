# The planner took 0 and -0 for different constants

**How it showed.** `f >= 0 AND f > '-0'` returned the zeros, and `f = 0 AND f = '-0'` nothing. `f IN
(7, 8, 9, (SELECT ..))` missed a zero of the other sign, and so did a long `OR` of equalities.

**Cause.** DataFusion compares constants by their bits when it drops the weaker of two conditions.
So does an `IN` list when it runs.

**Fix.** Before and after simplifying, and before a filter is pushed down, a `-0` that is compared
becomes `0`, and a list with one zero gets the other. A float that is not a literal is kept out of
lists.

**Test.** `tests/sql/in_lists.slt`.

**Cost.** Planning walks each expression twice more. Not measured.
