# A function with a built-in's name was accepted and never called

**How it showed.** After `CREATE FUNCTION age(born date)`, `age(date '2000-06-01')` gave the
built-in interval. The well-known `round(float8, int)` got `42883`.

**Cause.** The catalog was never asked about a bare name that is built in.

**Fix.** It is asked if no function of PostgreSQL's accepts the arguments. A function whose own
parameters a built-in accepts by conversion gets `0A000` when it is created. Full overload
resolution was rejected: checks, defaults and indexes are kept as text and bound at each use, so
anybody's new `lower(varchar)` would change what they mean.

**Test.** `tests/sql/built_in_names.slt`.

**Cost.** Such functions are refused, although they could be called with their schema. Where both
the user's function and a built-in need a conversion, as for `round(int, int)`, the built-in is
called, and PostgreSQL may choose the other.
