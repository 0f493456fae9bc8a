# A cast that failed in a cascade quoted a row to a user who may not read it

**How it showed.** A user deleted a parent row. `ON DELETE SET NULL` made a check of the child cast
a text to an integer, and the error quoted that text, though the user may not read the child.

**Cause.** Only an error's detail was withheld. A cast names its value in the message.

**Fix.** An error of class 22 from a foreign key's action, or from the search of a unique index,
keeps only its code and the table's name, unless the user may read that table.

**Test.** `a_cast_that_fails_in_a_cascade_quotes_only_rows_that_the_user_may_read` in `break_in.rs`.

**Cost.** Such a user learns less about why the statement failed.
