# The sum of a limit and an offset overflowed

**How it showed.** `LIMIT 9223372036854775807 OFFSET 5` over a union or an outer join failed with
"LIMIT must be >= 0".

**Cause.** DataFusion adds the two in order to push them down, and keeps the sum in a signed
integer.

**Fix.** The binder cuts each down to 2^55, which is more rows than any query has.

**Test.** `tests/sql/guarded_values.slt`.

**Cost.** None.
