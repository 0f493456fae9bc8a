# A file that existed nowhere kept the other copy from catching up, even after `TRUNCATE`

**How it showed.** The only current copy lacked a segment. Its peer stayed `catching_up` after the
table was truncated, so the slice's other tables kept one copy.

**Cause.** History keeps a truncated table, so the state still named the file, and catch-up waited
for it.

**Fix.** Once the primary says that the file is missing, and every third worker that it does not
have it, the returning copy puts an empty file in its place. That is a damaged file like any other:
reads of it fail, and repair goes on trying. An error in reading is not taken for a loss,
except for [a bad sector](bad-sector-stops-catch-up.md).

**Test.** `a_file_that_exists_nowhere_stops_no_catch_up_and_what_it_replaced_is_set_aside`.

**Cost.** The files in `set-aside/` take room until an operator deletes them.
