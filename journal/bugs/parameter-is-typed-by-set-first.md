# A parameter of `UPDATE` took its type from `SET` before `WHERE`

**How it showed.** `UPDATE loan SET due = due + $1 WHERE id = $1` got `42725`, unless `id` was the
key. With `SET note = $1` the parameter became a text, which `id` could not be compared with.

**Cause.** A bulk change is bound as a `SELECT`, whose list comes first. PostgreSQL reads the
`WHERE` of a change first, and so does the keyed path.

**Fix.** The query of a change binds its `WHERE` first. `RETURNING` also comes before `SET`. If the
`UPDATE` has a `FROM`, the items with parameters are first bound as a query over all its tables.

**Test.** `tests/sql/update_and_delete.slt`.

**Cost.** A bulk change with a parameter in `RETURNING` binds that, `FROM` and `WHERE` twice.
