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
point is the answer to the later statement. A portal of a change is planned and run at its
`Execute`, as in PostgreSQL.

## Queries that cannot start early

**How it showed.** A query with `FOR UPDATE`, or with a call such as `setval`, `currval`,
`set_config` or `pg_sleep`, was left alone, and so still saw the later changes. Any bound query
looked its tables up by a later `search_path`. And in `ROLLBACK TO s; CREATE ..`, the second
statement started a portal that the first had ended, and could get its `42P01`.

**Fix.** `Bind` notes the transaction's statement number, its own catalog entries and the search
path, which sends no message. If any has changed by `Execute`, the query is planned with those, for
the workers, and reads beneath the later statements' rows, as a cursor does. Its locks and effects
come at `Execute`, and it uses sequences as they are then. Ended portals are closed before any is
started.

One plan cannot read two states, so these get `0A000`:

- A query that locks rows, after rows of a table that it reads were updated or deleted. PostgreSQL
  leaves those rows out. Inserts, and changes that were rolled back, do not count.
- A query that reads a table within an SQL function, after a change to the search path or to a
  definition that it uses. PostgreSQL looks up a body's names at the call.
- Such a query that also calls a volatile SQL function, after a write to a table that it reads, even
  a bulk one that found no row. In PostgreSQL that function sees the new rows.

**Tests.** `a_portal_with_an_effect_reads_as_of_its_bind_and_acts_at_its_execute`,
`a_portal_is_refused_only_if_it_needs_both_the_old_rows_and_the_new` and
`a_portal_that_a_rollback_has_closed_fails_no_later_statement`. The earlier tests asked only that
such a portal have no effect, and never read its rows. In 2,208 combinations of a query, an earlier
change and a later one, none gave other rows than PostgreSQL 15 did. 204 got `0A000`, and in 141
PostgreSQL refused the DDL, while this gave the rows as of `Bind`.

**Cost.** Such a query is planned anew, and never takes the keyed path. Each write notes its table's
last statement. The refusals include some answers that used to be right, as when another row was
updated than the one to be locked.

**Second reader.** In 1,372 random transactions of binds, savepoints, rollbacks, and keyed and bulk
writes, half of them after a worker was killed, 4,670 portals gave PostgreSQL's rows and 248 got
`0A000`. None gave other rows. Write skew through such a portal got `40001`. A portal read the old
table after `TRUNCATE`, `DROP` or `ALTER`. A replaced view or a changed path gave no access, and a
`REVOKE` held from the next transaction. Pipelines, `executemany` and fetch-and-update loops in
psycopg and asyncpg gave PostgreSQL's answers. JDBC was not tried.

The fix had made `current_schema()` and `current_schemas()` give the path of `Bind`. They give that
of `Execute` again, which the first of the three tests now checks.

## What was tried for cursors

A query that has started keeps the rows that it began with. Where PostgreSQL's would not, the fetch
[is refused](own-changes-are-missed.md). These ways to give its answer were weighed:

- *Start the cursor at its first `FETCH`, as of `DECLARE`.* That does nothing for a change between
  two fetches.
- *Drop replaced rows at the gateway.* The rows there are projected or joined, and carry no key.
  With `LIMIT`, others would have to take their place.
- *Call the function at each fetch.* Its body is part of the plan, which the workers run ahead of
  the client and with one view of the tables.

In PostgreSQL 15 the outcome depends on whether the plan has already computed the row. After one
`FETCH` and then an update of the second row, `SELECT v FROM (SELECT v FROM t FOR UPDATE) s ORDER BY
v` still gives the replaced row. And `SELECT total() FROM t` gives the new total, but with `ORDER BY
1` the old.
