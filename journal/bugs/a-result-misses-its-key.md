# A result missed the key of `GROUP BY` that it used

**Found by** an independent review of the fixes of groupings, by a model.

**How it showed.** `GROUP BY extract(year FROM at) HAVING extract(year FROM at) = 2026` got `42803`.
So did `sum(coalesce(discount, 0)) OVER ()` of such a key. Under a `ROLLUP` that also had the bare
column, both were computed from that column, and subtotals were wrong. So were `at::date` against a
key `date(at)`, which [an earlier fix](grouping-sets-merge-two-spellings.md) had broken, and `id +
0.5` against a key `id::numeric`.

**Cause.** Each use was bound to another expression than its key: a compared `extract` to a function
that allows infinity, a summed value to a padded one, and `date(at)` to a label of its own. Our
arithmetic makes no cast where PostgreSQL's does.

**Fix.** An `extract` that is a key gets its own function back. A window's argument is not padded. A
function that is a cast is labelled as one. An expression of a column that grouping sets have both
bare and implicitly cast gets `0A000`, since an answer would take PostgreSQL's resolution of every
operator.

**Test.** `tests/sql/written_keys.slt`. Its keys were never compared or summed.

**Cost.** A window's sum of values with mixed scales is computed in plain `numeric`, which is
slower.

**The refusal was too wide,** since `HAVING id > 2` had been right. Each form now notes the types
that a column meets in it, and only a cast to one of those is in doubt. Comparing about 340 such
expressions with PostgreSQL also showed the opposite mistake: our own cast of a `smallint` or a
`real` was taken for a key, where PostgreSQL's operator takes both sizes.

If one key calls an SQL function and another is that body written out, PostgreSQL takes whichever
comes first in its plan. An expression of either now gets `0A000`. Such a call also has a label of
its own, since two functions with one body had been taken for one key.

**Later,** [resolving each form as PostgreSQL does](grouping-sets-mistake-casts-and-calls.md) took
the place of the noted types, and left only a few forms refused.
