# An upsert computed a `WITH` query twice

**How it showed.** With `WITH batch AS (SELECT nextval('s') ..)`, the inserted and the updated rows
got different numbers.

**Cause.** The source and `DO UPDATE` are bound apart, and each had its own copy of the `WITH`.

**Fix.** The binder declares the `WITH` once for the whole change, so both parts share its rows.

**Test.** `tests/sql/arms_of_a_change.slt`.

**Cost.** None.
