# A volatile function and a locking cursor missed their transaction's changes

**How it showed.** With `next_number()` as `SELECT max(number) + 1 FROM invoice`, one `INSERT` of
three rows stored 101 three times, where PostgreSQL stores 101, 102 and 103. A cursor under `FOR
UPDATE` gave a row that its transaction had since replaced, and a volatile function in a cursor did
not see later changes.

**Cause.** A statement has one view of the tables, and its rows are computed ahead of the client.

**Fix.** These get `0A000`, and only when the change has happened:

- a change of more than one row, or a later part of its `WITH`, that calls a volatile function which
  [reads what it changes](../../crates/compiler/src/scope/volatile_reads.rs): the table if rows are
  added or removed, and otherwise a column that is set. It may read the row that an `UPDATE` or
  `DELETE` has come to, by its key;
- a fetch after such a change;
- under `FOR UPDATE`, the fetch of a row that [agrees with a replaced
  one](../../crates/sql/src/open_rows.rs) in the columns that it shows.

So the loop that fetches a row and updates it still works, by any column that tells the rows apart.
Giving PostgreSQL's answers would take a write and a new view for each row.

**Test.** `tests/sql/own_changes_meanwhile.slt`. No earlier test had a function read the table that
its statement writes.

**Cost.** Some answers that were right are refused: where the function is called beneath a sort, or
the cursor shows no key. While such a cursor is open, keyed changes read
their rows, and so take one more round trip where they would only have added to a number.
