# The place of pg_temp in search_path was ignored

**How it showed.** With `search_path = public, pg_temp`, a temporary table still hid the permanent
one of its name.

**Cause.** The temporary schema was always searched first, and dropped from the path.

**Fix.** It comes first only if the path does not name it. Lookups, `current_schemas`, the
visibility functions and the choice of a schema for a new table share one reading of the path.

**Test.** `tests/sql/temporary_path.slt`.

**Cost.** None.
