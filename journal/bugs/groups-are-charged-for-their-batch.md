# A few thousand distinct arrays of `numeric` or floats got `53200`

**How it showed.** `SELECT DISTINCT` over 40,000 arrays of one `float8` was refused for memory. So
were `GROUP BY` and the set operations, and a bulk insert into a `UNIQUE` array of `numeric`,
`interval` or `jsonb`.

**Cause.** Such a group shows [one of its own arrays](arrays-of-decimals-cannot-be-compared.md),
which DataFusion's `first_value` chose. When that merges partial results it keeps a slice of the
batch, and reports the size of the whole batch for each group.

**Fix.** Our own aggregate, `any_array`, keeps a copy of just that array.

**Test.** `tests/sql/array_equality.slt`.

**Cost.** Plans name a new aggregate, so all nodes must run the same program.
