# Grouping sets took two spellings of a value for one key

**Found by** an independent review of faults that other systems have had, by a model.

**How it showed.** Under `GROUPING SETS (region, region::text)` neither result was ever null. Under
`GROUPING SETS (i, i = 1)`, `nullif(i, 1)` was computed from the second key, and so gave 1.

**Cause.** Keys were compared after binding, which drops some casts, resolves other names of a
function, and spells some forms out.

**Fix.** If two keys of grouping sets share a column and differ in their outermost form, the binder
labels each form with its spelling, and matches results with keys by that too. A part that we spell
out matches a key only where PostgreSQL would spell it out as well. `NOT BETWEEN` is now bound to
the two comparisons that PostgreSQL makes of it.

**What was rejected.** Matching by the written text alone would miss `t.i` beside `i`. PostgreSQL
also matches an implicit cast and a half of `BETWEEN`, as trying them there showed.

**Test.** `tests/sql/written_keys.slt`.

**Cost.** A label is a call that only passes on its argument.
