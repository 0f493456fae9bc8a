# Four functions differed from PostgreSQL on extreme values

**Found by** an independent review of the query engine, by a model.

**How it showed.** `power(2.5, 10000)` got `22003`. `to_char(0.05::real, '9V9')` gave 1 for 0.
`'["a","b"]'::jsonb #> '{" 1"}'` gave null. A date beyond the range of timestamps got `22008` when
it was compared with one.

**Cause.** A whole power above 127 went through the exponential, which has a lower limit. A `real`
was shifted in double precision. An index could not begin with a space. The date was cast to a
timestamp.

**Fix.** Large whole powers are computed by squaring. A `real` is shifted in its own precision.
Every function that takes a path allows the space. In a comparison such a date stands just before
infinity.

**Test.** `tests/sql/extreme_values.slt`. No case had these values.

**Cost.** None is known.
