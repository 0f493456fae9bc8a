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

**Cost.** If such a query fails as it starts, the error is the answer to the later statement. A
portal of a change, or of a query with `FOR UPDATE`, is still planned and run at its `Execute`.
