# `VACUUM FULL` left keys in rollups, defaults in checkpoints and rows in seeds

**Found by.** A review of erasure.

**How it showed.** After `VACUUM FULL` had returned, a search of the disks still found:

1. A deleted row's key, and which other rows had its labels, in the rollups of tables that join its
   table.
2. A dropped column's default in the checkpoints, unless the table had been written since the drop.
3. Whole segments on the machine to which an interrupted `resize` had been copying.

**Cause.**

1. A rollup was deleted only with its own table, but its classes are made from another's rows.
   Workers also keep the latest classes in memory, and refine them for the next rollup.
2. A tablet keeps the shape of its latest write, and a shape has each column's value for older rows.
3. The statement waited only for a `resize` that was running. An interrupted one keeps its seeds for
   its next run.

**Fix.**

1. Classes list the tables that have shaped them. An erasure deletes the rollups and the remembered
   classes that list one of its tables, or a dropped one. A deleted rollup writes no more files, and
   the deletions are synced.
2. After its rewrites, a primary logs `ForgetColumns`, which takes the columns out of that shape.
3. The statement waits until the `resize` has been finished or taken back, which discards the seeds.

**Tests.** `a_deleted_key_goes_from_the_rollups_that_look_it_up_and_others_stay`,
`a_dropped_columns_default_goes_although_its_table_is_not_written_again` and
`it_waits_for_a_resize_that_has_copied_the_rows_even_if_that_is_interrupted`. The earlier tests had
no rollup with labels and no resize, and dropped their column beside a feed.

**Cost.** Reports that join the table read rows until their rollups have been made again. A machine
that is off when the resize ends keeps its seeds until it returns. The council's files still have
the column's old definition.
