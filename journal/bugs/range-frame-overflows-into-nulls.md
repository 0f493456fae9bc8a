# A RANGE frame whose bound overflowed took in the rows with null keys

**How it showed.** `RANGE BETWEEN CURRENT ROW AND 9223372036854775807 FOLLOWING` over 1, 2 and null
counted 3, 2 and 1. So did a small offset near the end of `bigint`, and `'280000 years'`.

**Cause.** Where a bound overflows, DataFusion takes the edge of the partition, which is beyond the
nulls.

**Fix.** Integers are measured as decimals, in which no bound overflows. An offset of more than
25,000 years gets `0A000`.

**Test.** `tests/sql/extreme_bounds.slt`.

**Cost.** Such a window sorts by 16 bytes, where it sorted by 8. Not measured.
