# A record's name was taken for a table's

**Found by** a review of [the fix for scalar variables](into-computes-later-rows.md).

**How it showed.** With a record `r` and a table known as `r` in one statement, `r.*` gave the
table's columns, in a select list, `ROW(..)`, `count(..)` or `RETURNING`. PostgreSQL refuses that as
ambiguous. So did `r.f` if the record had no such field, or was not assigned yet.

**Cause.** The parser marked only the names that could become parameters, which a star and a missing
field cannot. The binder then saw nothing but a table's name. The tests had no record with a table's
name.

**Fix.** The parser notes each use of a record's name that is not for a field, and the statement is
refused before it is bound. Marking stars for the binder was not chosen, since the paths by key and
in bulk expand them without it. With `#variable_conflict use_column` the table is meant, as before.
As in PostgreSQL, an inner scalar no longer hides a record's fields.

**Test.** 26 blocks in `tests/clients/procedures.sql`, which PostgreSQL answers too.

**Cost.** The code is `42702` if any part of the statement has a table of that name, and otherwise
`0A000`. PostgreSQL looks only at the tables in scope.
