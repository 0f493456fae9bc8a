# A merge after many added columns killed both copies of a slice, and again at every start

**How it showed.** A table's owner added 1,500 columns, inserted a row and dropped them, twelve
times. The next merge needed 11 GB. The fallback then took over and chose the same merge, as did
each worker after a restart, so no row of the slice could be read again.

**Cause.** A job was sized by what its inputs store, but read every row in the union of all their
columns and the table's latest ones. Dropped columns stay in that union for ever.

**Fix.** An output has only the columns that some of its own rows had. Rows share a segment only
while the values that must be filled in are no larger than a full segment, and the columns number at
most 2,048 (`maintenance/column_union.rs`). The policy merges, sorts and archives only such sets,
and a flush writes a run of several shapes as several segments. Nothing stored says what to merge,
so a slice that already holds such parts is safe too. `understudy check` read the same union 8,192
rows at a time, and now gets it in pieces, like any scan.

**Test.** `old_rows_are_not_padded_with_every_column_that_the_table_has_had` and
`a_flush_after_many_added_columns_fits_the_workers`.

**Cost.** Segments from before and after a very large change of columns stay apart, so such a table
has a few more of them. Not measured.
