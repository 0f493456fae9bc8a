# `unnest` of 22 or more arrays killed the gateway

**How it showed.** Drivers insert a batch in this way, with an array for each column. Each further
array doubled the memory.

**Cause.** The ordinal was built by folding `coalesce`, which copies its first argument, even
without `WITH ORDINALITY`.

**Fix.** It is one flat `CASE`, built only when it is wanted.

**Test.** The last query of `tests/sql/queries.slt` has 34 arrays. No earlier test had more than a
few.

**Cost.** None.
