# Aggregates over moving frames

## The problem

DataFusion moves a frame by subtracting the rows that leave it. For floats that is not the inverse
of adding them. One NaN made every later sum NaN, `1e20` wiped out the small values that followed
it, and the standard deviation of three equal prices was NaN because their variance had come out
negative. Its sums also overflow to `Infinity` in silence, and it sums `real` in double precision,
which PostgreSQL does not.

## Options

1. **Fold each frame afresh,** as PostgreSQL does for floats. It gives the same digits, but is
   quadratic for a frame such as `BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING`.
2. **A queue of two stacks.** Constant amortized time for any associative operation, and no
   subtraction. It adds in another order, so the last digits differ.

Both are used: the first for floats in frames of up to 400 rows, and the second for all else. That
replaced the subtracting frame of `exact_sum` too, with its count of the scales in the frame.
Variances and regressions follow Youngs and Cramer, as PostgreSQL's do. `min` and `max` of intervals
and the bitwise aggregates are three more operations of the same
[fold](../crates/functions/src/total/mod.rs).

Floats are slower for it. Arithmetic on `numeric(p, s)` does the same work as before.

| | before | after |
| --- | --- | --- |
| `sum` and `avg` of 10 million floats | 130 | 170 |
| `sum` of 10 million floats in 100 groups | 130 | 160 |
| `stddev` and `corr` of 10 million floats | 310 | 560 |
| `avg` over `ROWS 30 PRECEDING`, 500,000 rows | 170 | 410 |
| a sum of 10 million products of `numeric(12, 2)` | 320 | 250 |

Processor milliseconds of all nodes, the least of five runs on a busy machine. These are development
builds: the libraries were optimized in both, and this crate only in the second, which favours the
second. We guessed that the checks for overflow were what `stddev` paid for. Making them one check
changed nothing.

## Evidence

2,802 generated queries ran every aggregate over every kind of frame, on values that include NaN,
the infinities and nulls. 126 were refused, those that we looked at for a frame that ends before it
starts. Three differed. Two were the same float written with another last digit: the standard
library breaks a tie between two shortest forms the other way, so `ryu` now gives all digits. The
third remains: PostgreSQL's `avg` of values near `1e308` fails because it also sums their squares,
and ours gives the average.
