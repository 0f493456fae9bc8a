# A join of rows of some kilobytes got `53200`

**Found by** an independent review of bulk changes, by a model.

**How it showed.** `UPDATE .. FROM` over 10,000 rows of 16 KB was refused by workers of 128 MiB.

**Cause.** DataFusion's hash join keeps what it finds until that fills a batch of 8,192 rows, in
every attempt.

**Fix.** In a frugal attempt a hash join that gives texts has batches of 16 rows, which are then put
together up to 512 KiB.

**What was rejected.** Sizing the batch by the first rows of each side would read the probing side
before the other, whose keys may have to filter it first. It would also be wrong where wide rows
come late.

**Test.** `a_join_of_wide_rows_takes_a_few_at_a_time`. Earlier tests only scanned and filtered wide
rows.

**Cost.** A frugal join of short texts has the overhead of small batches too. Other attempts are
unchanged.
