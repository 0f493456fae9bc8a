# Compaction gathered wide rows into ever larger segments

**Found by** an independent review of bulk changes and rewrites, by a model.

**How it showed.** A table was ordered by its tenant, and one tenant in a thousand had rows of 192
KB. Loading it took workers of 128 MiB to 450 MiB and more.

**Cause.** The number of a job's segments came from its bytes, but each got the same number of rows.
So one got all the wide rows. The rule that sorts overlapping segments then took four such, with no
limit on their size.

**Fix.** Segments are cut into equal shares of the bytes, and that rule takes at most what six full
segments hold. Loads and flushes use the same cuts.

**Test.** `an_order_that_brings_the_wide_rows_together_does_not_put_them_in_one_segment`. The
earlier tests' rows were all equally wide.

**Under a hard limit.** Each of two workers was let grow by 192 MiB, with `RLIMIT_DATA`. Before the
fix both died at a million rows, and the load got `58000`. After it, five million rows took them to
144 MiB at most. Each was run once.

**Cost.** One more pass over the lengths of a job's texts. Oversized segments from before stay as
they are until their rows change, and are not sorted together, so a scan may open a few more. The
undo budget still takes the rows of one segment to be equally wide.
