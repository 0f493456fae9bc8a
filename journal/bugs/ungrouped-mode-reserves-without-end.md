# `mode` without `GROUP BY` reserved ever more memory

**Found by** an independent review of the query engine, by a model.

**How it showed.** The mode of 4 million texts got `53200`, although the same rows as one group were
answered.

**Cause.** DataFusion's aggregate without keys reserves each growth of an accumulator, and gives
nothing back. These histograms grow and are cut back again and again.

**Fix.** Such an accumulator reports the greatest size that it has had.

**Test.** `percentiles_are_bounded_whatever_is_expected_of_their_rows`. The values of the earlier
test were too short to show it.

**Cost.** None.
