# A guarded product overflowed, and a union called setval out of order

**How it showed.** `WHERE abs(n) < 1000 AND n * n > 0` got `22003` for a row that the first test
rejects. After `SELECT setval('s', max(id)) FROM t UNION ALL SELECT setval('s', 5000)`, the next
number was 101.

**Cause.** About ten predicates each knew some functions by their names. One knew 22 that can fail,
and no arithmetic. Another knew `nextval`, and not `setval`.

**Fix.** Each function declares its [`Effects`](../../crates/functions/src/effects.rs), and is taken
to fail unless it says otherwise. A condition that can fail only rarely is computed for whole
columns as before, and [once more with its guards](../../crates/functions/src/unless_it_fails.rs)
for a batch in which that fails.

**Test.** `tests/sql/guarded_overflow.slt`, and the end of `sequence_order.slt`. The earlier tests
used only functions that were on the lists.

**Cost.** Such a condition is in the plan twice. A batch that needs the guard is computed twice.
