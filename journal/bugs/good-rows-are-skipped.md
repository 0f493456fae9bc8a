# `ON_ERROR ignore` skipped good rows for faults that were not theirs

**How it showed.** When a `smallserial` ran out, 3,000 good lines gave `COPY 0`. So did a Parquet
list of decimals.

**Cause.** Every error of class 22 was blamed on its row, even that of an exhausted sequence, or of
a type that could not be converted at all.

**Fix.** `2200H` fails the load. A column's type is tried before any row is read, and lists of
decimals can now be loaded.

**Test.** `intervals_uuids_and_lists_keep_their_values`.

**Cost.** None.
