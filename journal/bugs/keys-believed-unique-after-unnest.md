# Joins lost rows after a set-returning function over grouped rows

**How it showed.** `t JOIN (SELECT a, generate_series(1, 3) FROM t GROUP BY a) g USING (a)` gave a
third of its rows. `DISTINCT` and `ORDER BY` over the same subquery dropped a key.

**Cause.** DataFusion's `Unnest` copies the functional dependencies of its input, so `a` was still
believed unique. We cleared false dependencies only on aggregates.

**Fix.** `ForgetKeys` clears every dependency of every node, before each rule that uses them.

**Test.** `tests/sql/inferred_properties.slt`.

**Cost.** A join to a grouped subquery whose columns are unused is no longer removed or made a
semi-join. Not measured.
