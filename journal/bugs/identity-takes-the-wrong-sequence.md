# After a dump, a `serial` that had become an identity repeated its numbers

**Found by** an independent review of the operator's tools, by a model.

**How it showed.** The column owned two sequences, and the dump made both its identity. The old one
won, so new rows got the ids of old ones. Dumps also lost a table with an array of `char`, and a
primary key that had been renamed to a check's name.

**Cause.** Any sequence that an identity's column owned was taken for the identity's. The array's
type was shown as `character[]`. `ALTER INDEX` did not look at the names of constraints.

**Fix.** The identity's sequence is the one that its default names: in `pg_depend`, `SHOW CREATE`,
`LIKE`, `RESTART` and a change of type. It cannot be given another owner. The other two follow
PostgreSQL.

**Test.** `tests/sql/migrations_keep_meanings.slt`.

**Cost.** None that is known.
