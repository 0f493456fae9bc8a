# A group of a few megabytes got `53200` among many, or beside a distinct count

**Found by** an independent review of queries, by a model.

**How it showed.** On workers of 128 MiB, an `array_agg` of 6 MB fitted beside `count(*)` but not
beside `count(DISTINCT ..)`. Nor did 50 lists of 1 MB. With a cautious plan, a percentile of one
popular group among 100,000 still failed in two runs of five.

**Cause.** The passes of such an aggregation are joined, and a join of arrays reserved room for 32
copies of the longest. Also, lists and histograms were left to DataFusion's aggregate, which spills
in sorted runs. Merging those needs room for a large group several times in each run.

**Fix.** In a frugal attempt, a join whose arrays are all on its streamed side has batches of two
rows. Our own grouping completes lists and histograms there. It spills by hashing, and a group that
is alone in its table may take as much as the statement's budget allows.

**What was rejected.** Our partial aggregate may pass rows on before earlier ones, so a list over a
sorted subquery would lose its order. That step remains DataFusion's.

**Test.** `lists_of_megabytes_fit_beside_a_distinct_count` and
`percentiles_are_bounded_whatever_is_expected_of_their_rows`. The groups of earlier tests were all
small, or too large for any plan.

**Cost.** Such a frugal join is slower for short arrays. Other attempts are unchanged.
