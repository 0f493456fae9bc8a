# A `char(n)` or a `varchar` did not become a `name` beside one

**How it showed.** `least('a'::char(3), 'b'::name)` kept its padding. So did `coalesce`, `CASE`,
`ARRAY` and `UNION`. PostgreSQL gives a `name`, without the padding.

**Cause.** Every string counted as implicitly convertible to every other, so the first type won. In
PostgreSQL a `name` becomes a `text` implicitly, but neither a `char(n)` nor a `varchar`.

**Fix.** Those two give way to a later `name`, in arrays too.

**Test.** The end of `tests/sql/name_and_char.slt`.

**Cost.** Such a value is cut to 63 bytes, as in PostgreSQL. A view with such a column changes type.
