# A key that repeated a subquery was not taken for the same value

**How it showed.** `SELECT DISTINCT f(a) .. ORDER BY f(a)` got `42P10` if `f` read a table. So did
`DISTINCT ON`, and `array_agg(DISTINCT f(a) ORDER BY f(a))`. `GROUPING(f(a))` and `GROUP BY a IN
(SELECT ..)` got `42803`. A volatile `f` was called twice, so a row was sorted by another value than
it showed.

**Cause.** Each mention of a subquery is bound to a marker with a new number. Only scalar subqueries
in a query with `GROUP BY` were recognized when they came again. `GROUPING` was matched with its
keys after its own subqueries had been joined, and before theirs had.

**Fix.** A key that is written like a result or an earlier key, and has a subquery, takes that one's
value. Scalar subqueries are also recognized under `DISTINCT`. `GROUPING` is matched with keys that
have been rewritten as its arguments were.

**Test.** `tests/sql/repeated_subqueries.slt`.

**Cost.** None.

**Still open.** A key with `EXISTS` or `IN` is recognized only as a whole result or key. In
`HAVING`, in `GROUPING` or within a larger result it gets `42803`.
