# A foreign key's pending check lost its constraint or its rows, and an orphan committed

**How it showed.** An orphan committed if its deferred constraint was renamed, if its keyless table
was copied by `ALTER TABLE`, or if a cascade changed its primary key in the same statement.

**Cause.** A check found its constraint by name, and looked only at the primary keys that the rows
had when they were written.

**Fix.** A check finds its constraint by the ids of its tables and columns. It searches the whole
table if that has been copied since, and ignores the primary keys if an action has assigned any.

**Test.** `a_deferred_foreign_key_is_checked_after_its_table_is_altered`, and
`tests/sql/foreign_key_actions.slt`.

**Cost.** Those checks read more rows. Not measured.
