# An interval of millions of years could be stored but not compared

**Found by** an independent review of storage and scans, by a model.

**How it showed.** One value of `178000000 years` made every comparison, sort and grouping of its
column get `22008`.

**Cause.** Intervals are compared by a key that has their length in days, which must fit 32 bits.

**Fix.** The key has the fewest months that let the days fit. It is still an interval of the same
length, keys still sort by their fields, and no key that existed before has changed.

**Test.** `tests/sql/extreme_values.slt`.

**Cost.** None.
