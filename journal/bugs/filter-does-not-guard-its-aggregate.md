# FILTER did not keep rows from the argument of its aggregate

**How it showed.** `sum(amount / quantity) FILTER (WHERE quantity <> 0)` got `22012`, and
`jsonb_object_agg(name, id) FILTER (WHERE name IS NOT NULL)` got `22023`.

**Cause.** DataFusion computes the arguments and sort keys of an aggregate for every row, and
applies the filter afterwards.

**Fix.** Each computed argument and sort key is put under a `CASE` on the filter.

**Test.** `tests/sql/guarded_values.slt`.

**Cost.** The filter is computed once more for each such argument.
