# `FOR UPDATE` took every table that a query read for one that it locks

**Found by.** An independent review of roles, privileges and policies, by a model.

**How it showed.** A user who could only read a policy's table locked it exclusively, so that the
owner could not take her access away. Under a policy that calls a function, `FOR UPDATE` demanded
`UPDATE` on the function's table. The policies for `UPDATE` were ignored beneath a view, and applied
within `WITH`. A query of several tables under such policies got `0A000`. By the code, `FOR SHARE`
of a view locked nothing unless its user could write the table.

**Cause.** Locking was one flag for the whole statement, and every scan of the plan was locked.

**Fix.** The binder knows [which tables are locked](../../crates/binder/src/bind/locked_tables.rs),
by PostgreSQL's rule: those in `FROM`, through its subqueries and views, and as limited by `OF`.
Only those need `UPDATE`, get the policies for it, and are locked.

**Test.** [`policies_of_locks.slt`](../../tests/sql/policies_of_locks.slt) and
`for_update_locks_only_the_tables_in_from`. The earlier cases locked one plain table.

**Cost.** A table in a subquery of `WHERE`, or one that `OF` leaves out, is no longer locked. Its
reads are still validated. A table that is both locked and only read has all its scans locked.
