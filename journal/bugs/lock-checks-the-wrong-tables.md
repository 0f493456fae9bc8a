# A lock failed for another table, and was granted after a savepoint

**Who found it.** An independent review of the fixes to transactions, by a model.

**How it showed.** `SELECT .. FOR UPDATE` got `40001` because an unrelated view, which its
transaction had read, was refreshed. And a [lock on replaced storage](lock-on-replaced-storage.md)
that had been refused was granted when it was asked for again after `ROLLBACK TO`.

**Cause.** The check after a lock covered every catalog entry that the transaction had used. It was
made only once, since the refused lock was still listed as held, and a table whose writes had been
rolled back still counted as written. Its test had one table and no savepoint.

**Fix.** Only the locked table's entry is checked. A refused lock is taken off the list, and only a
write that still stands spares the check.

**Test.** `a_lock_fails_whenever_its_own_table_has_been_replaced_and_for_no_other`.

**Cost.** None.
