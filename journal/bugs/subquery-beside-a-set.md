# A subquery gave one random value to all the elements of a set

**How it showed.** `SELECT (SELECT price * random() FROM p WHERE p.id = t.p), generate_series(1, 3)
FROM t` gave the same value three times for each row. PostgreSQL gives three.

**Cause.** A select list's subqueries are joined before its sets are expanded.

**Fix.** In a list with a set, a correlated subquery with a volatile call is a
[subplan](../effects.md), which is computed where any other volatile result is.

**Test.** `tests/sql/subplans.slt`. Earlier tests had only functions beside a set.
