# A dump lost the views that group by a primary key

**Found by** an independent review of migrations and dumps, by a model.

**How it showed.** `SELECT id, town, count(*) FROM store GROUP BY id` got `42803` as a dump was
loaded. And a primary key could be dropped although a policy or a function needed it in that way.

**Cause.** A dump adds the keys last. It puts off a view only if `pg_depend` says that the view
needs one, and we had no such rows. The drop of a key looked only at views.

**Fix.** A definition needs a key if it fails with `42803` when its table is outlined without one.
`pg_depend` and the drop both ask that, through the code that finds the users of a column.

**Tests.** `a_dump_restores_the_views_that_group_by_a_primary_key`, and `moving_in.slt`.

**Cost.** A query of `pg_depend` binds each view that groups, once for each of its tables that has a
key. Not measured.
