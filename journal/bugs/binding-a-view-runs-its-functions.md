# Binding a view ran functions with the privileges of whoever caused it to be bound

**How it showed.** A user who could only read a table made a view of it whose `AS OF` time called
`set_config` or `pg_terminate_backend`. The administrator's next `ALTER TABLE .. DROP COLUMN` ran
them. With `setval` there, `CREATE VIEW` deadlocked the gateway.

**Cause.** The time is computed while a query is bound, and could hold any function. `ALTER TABLE`
bound each dependent view in its own user's scope, and took any error for a use of the column. That,
and the last check of `CREATE VIEW`, ran on a thread that carries commits, where `setval` waited for
a task on the same thread.

**Fix.** A volatile function in the time must be one of the dialect's own, which have no effects.
Any other gets `0A000`. A text that is bound only to be checked does not compute the time at all.
`ALTER TABLE` binds views in outline, which needs no privilege. It, `CREATE VIEW` and `CREATE
FUNCTION` bind on a planning thread.

**Test.** `binding_a_view_has_no_effect` in `break_in.rs`. No earlier test had a volatile time.

**Cost.** A restored view with such a function in its time gets `0A000` when it is read.
