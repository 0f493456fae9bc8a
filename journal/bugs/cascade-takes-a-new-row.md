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

## An action changed a reference that its own change had written

**How it showed.** In a table that refers to itself, `UPDATE node SET k = k + 1, up = up + 1` left
each row under the wrong parent. A row that was given a reference to a key which the statement took
away had it rewritten, where the standard gives `23503`.

**Cause.** An action found its rows by the references that they had after the change. The standard
lets it reach only those that referred to the key before. PostgreSQL has the same flaw: it always
damages that tree, and in the second case it gives `23503` only if it meets the new reference first.
Checking earlier, as the fixes above do, cannot help when another row has taken over the key.

**Fix.** The action passes over a row whose reference the change has altered or inserted. The check
at the end then finds a parent or gives `23503`. A reference that is written back unchanged, as an
ORM does, is not new. If a new reference has no parent, and PostgreSQL takes the action first
however it scans, the action still takes the row. That is so if the key was the row's own, or an
earlier row's in a list, or if the constraint is deferred. The parts of `WITH` are separate changes,
and meet in PostgreSQL's order as before.

**Test.** `tests/sql/actions_spare_new_references.slt`. Random updates, upserts and merges of a
small tree were also compared with a model of this rule, and with PostgreSQL.

**Cost.** Such an action has up to two more joins, if its change wrote references and some row
refers to a key that was taken. Not measured. Where a key passes to another row, the result is the
standard's and not PostgreSQL's. A change without an order gets `23503` where PostgreSQL might have
met the parent first. So does a list, if equal values of the two columns can be stored differently,
as those of an integer and a `numeric` are: its early rows are found by their stored values.
That includes two plain `numeric` columns, arrays, intervals and `jsonb`, and its case is in
`tests/open_bugs/test_order_within_a_statement.py`.
