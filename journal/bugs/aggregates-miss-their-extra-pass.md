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

## Volatile values, plain numerics and clusters

**Found by** a model's review of the limits that the documents admit.

| what got `53200` | cause | fix |
| --- | --- | --- |
| `count(DISTINCT ..)` of a volatile value, beside another aggregate | Any volatile call ruled out the passes. | Only one pass computes each argument, so only volatile keys and calls with effects rule them out. No task of such a query's exchanges is run again by itself. |
| a percentile or `mode` of a volatile value | The same. | The value becomes a column of rows that are computed once. Its tasks are not run again singly either. |
| `sum(DISTINCT ..)` of a plain `numeric` | It was the total of a list. | It is a distinct aggregate like the others, and gets a pass. |
| a percentile of a cluster among thousands of scattered values | All of the cluster fell into one bucket of the first pass. | A cautious plan narrows the bounds in two more passes. |

A summary that divides by rank would suit any distribution. It was not built, since its error grows
with each merge, so it would keep far more values of a large and even table.

**Test.** `distinct_values_spill_if_they_are_volatile_or_plain_numerics` and
`a_percentile_of_clustered_values_is_bounded`.

**Cost.** A percentile that has run out of memory reads its rows four times, and not twice. The
partial states have changed, and with them the messages. Clusters that are nested three deep, each
among thousands of other values, can still be refused.
