# Parquet's bytes of a fixed length were loaded into a text as `\x474250`

**Found by** an independent review of clients and connectors, by a model.

**How it showed.** A column of pyarrow's `binary(3)` gave that in place of `GBP`, also in a list.

**Cause.** Only bytes of varying length were taken as UTF-8 for a text column. The others became
`bytea`, which an assignment prints.

**Fix.** Both kinds have the one rule.

**Test.** `intervals_uuids_and_lists_keep_their_values`.

**Cost.** Such bytes that are not UTF-8 are now a bad row, unless the file marks them as a UUID.
