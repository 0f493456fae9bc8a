# A result could not use a key that was a volatile subquery

**Found by** an independent review of the query engine, by a model.

**How it showed.** With `S` a correlated `(SELECT .. ORDER BY random() LIMIT 1)`, `SELECT
coalesce(S, -1) .. GROUP BY S` got `42803`. `array_agg(DISTINCT S ORDER BY S)` could get `42P10`.

**Cause.** Each mention of a volatile subquery is bound to a value of its own. Only a whole result
was recognised as a key.

**Fix.** Outside aggregates, any part of a result that is written as such a key is bound once. The
rule for `DISTINCT` now covers subqueries that are run for each row.

**Test.** `tests/sql/written_keys.slt`.

**Cost.** None is known.
