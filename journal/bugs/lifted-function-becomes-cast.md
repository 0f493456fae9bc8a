# A function named like a type became a cast from the third run on

**How it showed.** With `"integer"(x)` defined as `x * 2`, `WHERE id = "integer"(2)` found row 4
twice, and then row 2.

**Cause.** Any call with the name of a type was lifted as a constant, and constants are bound
without the user's functions.

**Fix.** Such a call is lifted only if its name is one that the binder never looks up in the
catalog.

**Test.** `tests/sql/repeated_keys.slt`.

**Cost.** None.
