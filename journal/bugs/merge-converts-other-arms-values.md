# `MERGE` and upserts failed on a value that belonged to another arm

**How it showed.** `WHEN MATCHED THEN UPDATE SET small = s.big` gave `22003` for a row that was not
matched.

**Cause.** A bare column was computed for all rows, since a column cannot fail. Its conversion can.

**Fix.** A column is guarded by its arm's number, like any other value.

**Test.** `tests/sql/arms_of_a_change.slt`.

**Cost.** One more `CASE` for each such column. Not measured.
