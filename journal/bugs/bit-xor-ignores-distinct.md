# With GROUP BY, bit_xor ignored DISTINCT

**How it showed.** Beside `count(*)`, `bit_xor(DISTINCT v)` of 5, 5 and 2 gave 2 for 7, or `XX000`
if it was computed in two steps.

**Cause.** DataFusion's accumulator for groups keeps no set of values.

**Fix.** The distinct values are gathered into an array, which is then folded. `bit_and` and
`bit_or` drop their `DISTINCT`, which changes nothing in them.

**Test.** The end of `tests/sql/aggregate_corners.slt`.

**Cost.** A group's distinct values must fit in memory. Not measured.
