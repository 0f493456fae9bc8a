# Loading a Parquet `INTERVAL` dropped its years and months

**How it showed.** DuckDB's `INTERVAL '1 year 2 months 3 days'` was loaded as `3 days`, also in a
list and into a `text` column.

**Cause.** The `parquet` crate reads that type as days and milliseconds.

**Fix.** The reader is given a footer in which such a column is twelve plain bytes, and we decode
its three parts.

**Test.** `intervals_uuids_and_lists_keep_their_values`. Our own exports store an interval in
another way, so no round trip met this type.

**Cost.** None.
