# Rows could exchange their unique values in one UPDATE

**How it showed.** `UPDATE t SET u = 3 - u` succeeded over 1 and 2, where PostgreSQL gives `23505`.
No duplicate was stored.

**Cause.** Uniqueness is checked when the statement ends, as the standard says, and PostgreSQL
checks each row.

**Fix.** An update of a primary key or of a unique index on plain columns follows each old value to
its new one, and fails if that leads round in a cycle. No order of the rows could then succeed. Not
searched are statements of more than 2^20 rows, partial indexes and those on expressions.

**Test.** `tests/sql/exchanged_keys.slt`.

**Cost.** A bulk update of a unique column is staged, and the gateway reads the old and new values
of up to 2^20 of its rows. Not measured.
