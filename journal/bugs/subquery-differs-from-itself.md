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

**A gap in the fix.** A key with `EXISTS`, `IN` or `ARRAY` was recognized only as a whole result or
key, and got `42803` in `HAVING`, in `GROUPING` or within a larger result. Now a query that groups
notes what it asks of each subquery, and a mention that asks what a key asks takes that key's
markers. Other mentions keep their own, since each may have another guard.

For a grouping set that lacks such a key, its other mentions are null, as with any key. PostgreSQL
15 computes them again there from some row's columns, so its answers can differ.

At first every mention of a key's subquery took its markers, even within another key. That lost the
second one's guard, which gave a needless `22012`, and two volatile subqueries gave one value. Now
only whole keys are replaced, and a volatile subquery never is.
