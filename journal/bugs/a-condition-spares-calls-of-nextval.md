# An outer condition spared a derived table's calls of `nextval`

**Found by** an independent review of the query engine, by a model.

**How it showed.** `SELECT * FROM (SELECT id, nextval('s') FROM item ORDER BY id LIMIT 10) z WHERE
id > 8` gave the numbers 1 and 2, for 9 and 10. Windows, `DISTINCT ON`, `ROLLUP` and sets did the
same.

**Cause.** The optimizer moved the condition beneath the projection that makes the calls, and
stopped above the limit. PostgreSQL moves a condition all the way into the query's `WHERE`, or not
at all.

**Fix.** Where a query's results have effects, the binder makes each result that could not be
tested so early look volatile. No condition on it then passes the projection.

**What was rejected.** Fencing the whole derived table, as a `WITH` query is, would draw too many
numbers under a condition on a window's partition key.

**Test.** `tests/sql/conditions_over_draws.slt`. Earlier cases had only plain derived tables and
`WITH`.

**Cost.** None is known.
