# FILTER did not keep rows from a volatile argument

**Found by** an independent review of the answers to queries, by a model.

**How it showed.** `avg(random() / g) FILTER (WHERE g <> 0)` got `22012`, and `avg(nextval('s'))`
drew numbers for the rows that its filter rejected. `sum` was right.

**Cause.** `avg` and `string_agg` are made of several aggregates. A volatile argument that they
share becomes a column beneath them, and so left the `CASE` that guards each copy.

**Fix.** The shared value is put under the filter itself.

**Test.** `tests/sql/protected_operands.slt`. The earlier cases had either a filter or a volatile
argument that was used twice, and never both.

**Cost.** Such a filter is computed once more for each row.

**A flaw in the fix,** found by an independent review, by a model: a volatile delimiter of
`string_agg` was guarded too, although it is used above the aggregate. It is left alone again, and
so is the fraction of `approx_percentile`.
