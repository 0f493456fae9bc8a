# A test of another column did not protect a cast or a division

**How it showed.** `WHERE quantity + 0 <> 2 AND code::int > 1` got `22P02` for a row that the first
test rejects, and so did the same through a subquery. `WHERE code <> 'x' AND code::int <> 4 AND 12 /
(code::int - 4) > 0` got `22012`. PostgreSQL promises no order of tests, but answers these.

**Cause.** Each test is computed for a whole column. The binder guards a test that can fail only by
safe tests of the same columns, since any others could keep it from moving down to its table.

**Fix.** After the optimizer has placed all tests, those of a filter that can fail are put under a
`CASE` on its safe tests, and on one another in turn. The conditions of a join, the operands of `OR`
and the select list still have only the binder's guard.

**Test.** `tests/sql/guarded_values.slt`.

**Cost.** A filter that casts text, or divides by a column, computes its safe tests twice, and its
other tests are estimated as one.
