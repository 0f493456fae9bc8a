# A low estimate gave `53200` for work that could have spilled

**Found by** independent reviews of the query engine and of bulk changes, by models.

**How it showed.** Distinct counts, percentiles and `mode` were refused under a condition that more
rows passed than the planner expected, and so was a percentile of one popular group among many. An
upsert of 10 MB was refused by workers of 128 MiB, which took one of 2 MB and one of 38.

**Cause.** An attempt that had run out of memory was planned again from the same estimates. So it
kept the aggregate that cannot spill, or sent the same rows inside its plan, which a worker needs
eight times their size to decode.

**Fix.** Later attempts have a [cautious plan](../attempts-that-save-memory.md). It also spills a
hash join at the gateway. A cross join that has run out takes its kept side in blocks.

**Test.** `distinct_counts_spill_whatever_is_expected_of_their_rows`,
`percentiles_are_bounded_whatever_is_expected_of_their_rows`,
`a_broadcast_that_is_too_large_for_the_workers_is_not_sent_again` and
`a_join_at_the_gateway_spills_and_so_does_a_cross_join`. Earlier tests had good estimates.

**Cost.** A query that can never fit takes up to six attempts to be refused, where it took four.
