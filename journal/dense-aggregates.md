# Sums by a small integer go in arrays

**Problem.** Under `bench day`, DataFusion's partial aggregate was about a sixth of the time in the
quick [priority pools](priority-pools.md), and a fifth in the slower ones. For a report the cost was
hashing each row's key. For a dashboard, whose task reads a few hundred rows, it was setting up:
metrics, accumulators and a hash table, twice if cached parts had to be merged.

**Options.** Caching more does not help reports: their periods differ, and a segment holds three
months of a slice's sales. Caching a result for each block of 8,192 rows would not pay, since
starting a plan for a block costs as much as scanning it. A faster hash table saves nothing in
setting up.

**Choice.** Nearly every group here is a day, a store or a product: one integer with a small range.
[One operator](own-grouping.md) keeps counts and sums for such a
key in arrays. It is put into a plan just before that runs, so the planner knows nothing of it. It
needs no statistics either. At the first batch whose range is too wide or too sparse, or that has a
null, it hands the rest to the aggregate that it replaced.

The gateway also now merges the workers' groups before it joins them to the table that names them.
For the dashboard of the whole chain's sales today, that is 1,000 rows through the join instead of
16,000.

**Measured** in runs of `bench day --profile box` on a shared machine, ten minutes apart and with
other changes between them, so only roughly:

| cores | before | after |
| --- | --- | --- |
| workers' quick pools | 2.0 | 1.6 |
| workers' steady and heavy pools | 7.4 | 5.5 |
| gateway's quick pool | 0.49 | 0.39 |

The dashboards' p99 did not move by more than the noise: it is [set by the feed](threads.md). The
largest cost left in the slower pools is the hash join on two columns in one ad hoc query.
