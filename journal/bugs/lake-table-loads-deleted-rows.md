# The folder of a Delta Lake, Iceberg or Hudi table loaded its deleted rows

**How it showed.** After one `UPDATE` of such a table, a load of its folder had both versions of
each row.

**Cause.** The folder keeps the files of old versions, and the log that tells them apart was skipped
as hidden, or lay beside `data/`.

**Fix.** A folder or pattern gets `0A000` if any of its files lies under a folder that has such a
log. Logs within the listed folder are noticed by the listing, and those above it are looked up.
Reading the logs would need three formats, with their deletion vectors and renamed columns, so it
was not built. A log outside the prefix in `file_locations`, or one that the node may not list, is
not seen.

**Test.** `the_files_of_a_table_in_a_lake_are_not_listed`. No test had such a table.

**Cost.** Three listings of a store, sent side by side, for each folder between the prefix and the
load's own.
