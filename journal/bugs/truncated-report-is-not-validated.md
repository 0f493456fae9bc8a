# Filling a truncated table from a refreshed view was not validated

**Who found it.** An independent review of transactions, by a model.

**How it showed.** Under default settings a job ran `TRUNCATE report`, refreshed a view of `stock`,
and filled `report` from the view. Another transaction read the old `report` and changed `stock`.
Both committed.

**Cause.** Only a write to a shared table counted as acting on the view. A table's new storage is
private until the commit, though everybody sees it afterwards. The tests acted on a view only by
`UPDATE`.

**Fix.** Every write is noted. [The commit decides](../binding-reads.md) which of them others can
notice, by whether a shared catalog entry owns the storage.

**Test.** `a_table_in_new_storage_is_written_like_any_other`.

**Cost.** Such a job now gets `40001`, as one that uses `DELETE` did.
