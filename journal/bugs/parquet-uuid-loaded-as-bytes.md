# A Parquet `UUID` was loaded into a text column as `\x550e..`

**How it showed.** The text fits a `varchar(36)`, so nothing failed. Unmarked texts in a list or a
dictionary also arrived as `\x61`.

**Cause.** The library passes a UUID on as mere bytes, and only a plain column of bytes was taken
for unmarked text.

**Fix.** The reader notes which columns are UUIDs, and they become texts unless the target is `uuid`
or `bytea`. Bytes at any depth are text for a text target.

**Test.** `intervals_uuids_and_lists_keep_their_values`.

**Cost.** None.
