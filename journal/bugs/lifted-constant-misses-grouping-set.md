# A statement with grouping sets changed its answer from the third run on

**How it showed.** `GROUP BY GROUPING SETS ((a), (a > 3)) HAVING a > 3` gave the right row twice,
and then three others.

**Cause.** The `3` in `HAVING` was lifted into a parameter. `a > $1` no longer matched the key `a >
3`, and was computed from the key `a`. The arguments of windows, and subqueries in conditions, went
wrong in the same way.

**Fix.** Nothing is lifted from a query that has grouping sets anywhere in it.

**Test.** `tests/sql/repeated_keys.slt`.

**Cost.** Such a query is planned again when its literals change. With parameters it is not. Not
measured.
