# Each reader of a change in WITH computed its RETURNING again

**How it showed.** With `WITH a AS (INSERT .. RETURNING gen_random_uuid() token)`, one part stored a
token and another returned a different one. `RETURNING lastval()` or `currval(..)` of a single row
gave a number that a later change had drawn. If no part read it, `RETURNING nextval(..)` drew none.

**Cause.** The change's rows were staged, but `RETURNING` was a projection over them, which became a
part of each query that read it.

**Fix.** A `RETURNING` that is not repeatable is staged too, straight after its change, together
with the column that gives its order.

**Test.** `tests/sql/volatile_returning.slt`. Earlier tests returned only repeatable values to more
than one reader.

**Cost.** One more staging table for such a change. Not measured. An unread `RETURNING lastval()` of
one row now gets `0A000` if the main statement draws too, as that of several rows does.
