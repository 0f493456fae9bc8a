# A query that had been bound showed its transaction's later changes

**How it showed.** A client bound `SELECT * FROM t` to a portal, ran `DELETE FROM t`, and then
fetched from the portal. It got no rows, where PostgreSQL gives them all. A cursor of asyncpg is
such a portal.

**Cause.** A portal's statement began at the first `Execute`. In PostgreSQL a query takes its
snapshot at `Bind`.

**Fix.** Before a savepoint, or a statement that could change their answers, the session starts
every query that is bound and has not begun. Starting each one at `Bind` would have changed the path
of every query, for the sake of a few.

**Test.** `a_portal_gives_the_rows_as_they_were_when_it_was_bound`. A plain query can no longer
begin after a savepoint that followed its `Bind`, so
`a_portal_ends_with_the_changes_that_it_could_show` now uses `FOR UPDATE` for that.

A second reader checked that change against PostgreSQL 15. There the plain query survives the
rollback and shows none of the inserted rows, so the old expectation of `34000` was wrong. The new
test is as strict: a portal that starts after the savepoint, and so could show the undone rows, must
still be closed by each of the three endings. PostgreSQL keeps the one with `FOR UPDATE` too, so
that `34000` is [our own cost](portal-outlives-rollback.md).

**What the fix broke.** At first the query was run as far as its first rows, and even before a
`SET`. So a `setval` or a `set_config` that was never executed took effect, an `INSERT` waited for a
slow count or got another query's division by zero, and `current_setting` missed a later `SET`.
Now a query that selects from no table, or has such an effect, is left alone. Any other is started
as `DECLARE` starts it, and an error in its values is kept for its own `Execute`. The test is
`a_portal_has_no_effect_error_or_cost_until_it_is_executed`.

**Cost.** A query of a table may call `nextval` when it starts. A conflict or a timeout at that
point is the answer to the later statement. A portal of a change, or of a query with `FOR UPDATE` or
with a call such as `setval` or `pg_sleep`, is still planned and run at its `Execute`.
The last kind has [an open case](../../tests/open_bugs/test_bound_query_with_an_effect.py).
