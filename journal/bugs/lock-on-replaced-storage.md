# A lock that had waited for a `TRUNCATE` kept nobody out

**Who found it.** An independent review of transactions, by a model.

**How it showed.** `LOCK TABLE` waited for a reload and succeeded. An `UPDATE` of the table then
committed at once. So it was for `FOR UPDATE` in a transaction that was older than the `TRUNCATE`.

**Cause.** A lock is on a table's storage. Only a later read or a commit with writes found out that
this had been replaced, and the tests always went on to one.

**Fix.** A statement that has locked a table, and not written it, checks the catalog at a new
timestamp before it answers. A first statement is then run again, and any other gets `40001`.

**Test.** `no_lock_is_granted_on_storage_that_has_been_replaced`.

**Cost.** One more round trip to the council for `LOCK TABLE`, for `FOR UPDATE` by key, and for a
locking change by key that finds no row. Not measured.
