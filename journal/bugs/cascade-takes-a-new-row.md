# A row was inserted for a parent that `WITH` deleted, and the cascade took it

**How it showed.** `WITH d AS (DELETE FROM parent WHERE k = 1) INSERT INTO child VALUES (1)` said
that it had inserted a row, and left none. PostgreSQL gives `23503`. `SET NULL` and `ON UPDATE
CASCADE` changed such a row instead. A part that inserted a key which the main statement deleted got
`23505`, and the reverse succeeded, both unlike PostgreSQL.

**Cause.** The parts were applied as written, and all actions ran before any reference was checked.

**Fix.** The parts are applied in PostgreSQL's order: the main statement, then the others from last
to first, each after those that it reads. Unique indexes are checked before a later part changes the
table. The references that a part has written are checked before a later part's action. Where
PostgreSQL runs the action first, it too takes the new row.

**Test.** `tests/sql/order_of_changes_in_with.slt`. No case had two parts whose keys collided.

**Cost.** Up to one more query for each such key. A bulk update of a foreign key that has an action
carries the old value along. `WITH d AS (DELETE ..) INSERT ..` of the same key now gets `23505`
unless the insert reads `d`.

**Deeper cascades, and `MERGE`.** That fix checked early only if a later part changed the parent
itself, and only keys that have an action. A cascade of several steps still hid a broken reference,
and so did a `MERGE` or an upsert whose action reached its own table. And since rows were found by
their references alone, an old row could be blamed for a new one that had gone.

PostgreSQL keeps one queue of checks and actions, and what an action calls for joins its end. So all
of a change's new references are now checked before any action that is still queued, and their rows
are found by their keys. A `MERGE` or an upsert with an action on its own table first checks the
rows that come before the one which takes their parent. Where its rows have no order, a `MERGE` that
deletes checks them all, and any other change none. Checking them all in every bulk change was
tried, and refused an upsert that renumbers parents and then adds their children.

The test is `tests/sql/checks_before_actions.slt`. A statement that both writes references and has
an action pays up to two more queries for each foreign key, and a bulk update of any foreign key
carries its old value along. Neither was measured. `NO ACTION`, and the references that an action
itself writes, are still checked only [at the end](../../docs/sql.md#where-an-answer-can-differ).
That is what the standard says, and no broken reference can remain.

**Arrays.** An upsert from `unnest` or `generate_series` had an order only if it had `RETURNING`.
Without that, `ON UPDATE` changed a new row's reference where PostgreSQL always gives `23503`. Such
rows now have their order wherever the upsert may call for an action on its own table. They are
then numbered in one place, as a list of `VALUES` is. The same file tests it.

**What is left.** The standard lets an action reach only the rows that referred to the key before
the statement. Here it also reaches a reference that the statement has written, in an `UPDATE`, a
bulk `MERGE` that does not delete, and an upsert from a table. PostgreSQL does that only if the
key's row comes first. Refusing them all would fail statements that PostgreSQL accepts, and the
order in which it would scan a table cannot be known. The cases are in
`tests/open_bugs/test_order_within_a_statement.py`.
