# Some distinct counts and percentiles never got their extra pass

**Found by** an independent review of the query engine, by a model.

**How it showed.** A median beside a `count(DISTINCT ..)` got `53200`, and so did two distinct
counts that were grouped by an array.

**Cause.** The distinct count had its input computed once for several readers, and the percentile
did not take such rows to be the same for both of its passes. Keys that are arrays were left out,
although they can be grouped and joined.

**Fix.** Arrays are keys like any other. A percentile shares rows that are computed once, and has
any other input that might not repeat computed once too. So it is also bounded over the result of
another aggregation. A cautious plan takes up to 16 grouping sets one at a time, each in two passes.

**Test.** `distinct_counts_spill_whatever_is_expected_of_their_rows`,
`percentiles_are_bounded_whatever_is_expected_of_their_rows` and `distinct_counts.slt`. Earlier
tests had each kind of aggregate alone.

**Cost.** A percentile of over 100,000 values that might not repeat now materializes its input.
