# A foreign key between char(n) and other text compared wrongly

**How it showed.** A `char(3)` `'a'` could refer to a `varchar` `'a '`, and a `text` `'a '` could
not refer to a `char(3)` `'a'`.

**Cause.** The searches for violations used a plain `=`. PostgreSQL converts the referring value to
the type of the referenced column.

**Fix.** In such a pair the referring value loses its trailing spaces, and the search is not bounded
by that column.

**Test.** `tests/sql/padded_references.slt`.

**Cost.** The check of such a key may read the whole of either table.
