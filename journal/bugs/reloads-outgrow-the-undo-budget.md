# Beside an idle transaction, reloads filled the disk

**Who found it.** An independent review of bulk writes, by a model.

**How it showed.** With `undo_budget` at 8 MiB and one idle transaction, 24 reloads of a table of
3.5 MiB left 87 MiB on each worker. It made no difference whether they used `DELETE`, `TRUNCATE` or
an `UPDATE` of the key.

**Cause.** Segments that were deleted whole, and tables that were replaced, counted for nothing,
since they took no more disk than before. That is untrue of rows that were loaded after the
snapshot. The tests removed only older rows.

**Fix.** Such a segment is exempt only if all its rows are older than the horizon. Replaced tables
are known only to the council. So a worker that finds the horizon unmoved for 5 s sends it the sizes
of the tables that have changed since, if they exceed what is left of the budget. The leader moves
the horizon just far enough for those that were both made and replaced since to fit. That covers
`REFRESH`, a rewrite by `ALTER TABLE`, and a table that is created and dropped.

**Test.** `an_idle_reader_is_given_up_for_rows_that_were_both_loaded_and_removed_since`. The test of
checkpoints now moves its horizon past the load, so that its segments are exempt.

**Cost.** An old snapshot, a backup's too, now gets `72000` in these cases. A worker can be over its
budget for about 15 s. `undo_bytes` does not include replaced tables.

## The wrong transactions paid for it

A review of that fix, by a model, found two regressions.

A batch that had used 79% of the budget got `53400` when another job loaded and purged a staging
table. The purged segments had entered the total by which a transaction is rolled back. They are now
kept apart, and count only towards giving up snapshots, of which the batch's may be one. The test is
`a_batch_within_the_budget_is_not_rolled_back_for_anothers_purge`.

A reader that began after the load got `72000` together with an older one. The horizon was moved to
the removal, although the rows are exempt as soon as it passes the load. It now stops where the
segments were filled, or where the table was made. The test is
`a_reader_that_began_after_a_load_is_not_given_up_with_an_older_one`.

## A writer was given up with the readers

Another review, by a model, found that a batch which needed no old rows got `72000` at its commit,
beside a job that filled and truncated a staging table. The council had forgotten the catalog's
commits behind its horizon, and so could not tell that the batch's tables were unchanged.

A gateway now keeps the commits after its oldest snapshot, whatever the horizon, until they take a
quarter of a quota or the superusers' 128 MiB. It checks a transaction's entries against those, and
the council checks only what came later. The test is
`a_writer_that_needs_no_old_rows_outlives_its_snapshot`.

A second horizon for rows alone would have changed the council's log. To compare the entries' values
would have missed one that was changed and changed back.

Such a commit still gets `72000` if its gateway was cut off while the horizon moved, if it has made
a query of the catalog that cannot be run again, or if it refreshes a view. The council has then
forgotten who used the old rows of that view.
