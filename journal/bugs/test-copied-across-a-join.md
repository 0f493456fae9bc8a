# A test of a join key was also made of the other side's keys

**How it showed.** `valid v JOIN sale s USING (code) WHERE v.code::int > 1` got `22P02` for a code
that only `sale` had. A join of `0` and `-0` lost its row under `WHERE atan2(v.f, -1) > 0`.

**Cause.** From `a.k = b.k AND f(a.k)` DataFusion infers `f(b.k)`, and tests it before the join.
That assumes that `f` cannot fail, and that equal values are identical.

**Fix.** Only the keys whose tests are all plain comparisons are shown to the rule
(`copied_tests.rs`).

**Test.** `tests/sql/guarded_values.slt`.

**Cost.** A test that calls a function on a join key filters only its own side before the join.
