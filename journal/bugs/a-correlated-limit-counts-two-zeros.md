# A correlated `LIMIT` was applied to `0` and again to `-0`

**Found by** an independent review of faults that other systems have had, by a model.

**How it showed.** `(SELECT .. WHERE round(b.degrees) = round(a.degrees) LIMIT 1)` gave two rows, or
`21000`, for readings near zero.

**Cause.** The limit becomes a `row_number()` that is partitioned by the inner key. A window
compares floats by their bits, and the join above it by their values.

**Fix.** The partition gets the same key as a written `PARTITION BY` does.

**Test.** `tests/sql/extreme_values.slt`. The cases of `-0` had no correlated limit.

**Cost.** None is known.
