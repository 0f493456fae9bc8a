# `ON CONFLICT` did not see what its own statement had done to a key

**How it showed.** `INSERT INTO t VALUES (1), (1) ON CONFLICT (k) DO UPDATE SET k = 9` got `21000`
over an existing row, where PostgreSQL moves that row and inserts the second. `DO NOTHING` got
`23505` for a key that an earlier part of `WITH` had inserted. No wrong row was stored.

**Cause.** PostgreSQL looks for each row's conflict when it gets to that row. We join all the
proposed rows to the table as it was before the statement.

**Fix.** If `DO UPDATE` may change an arbiter's key, a window finds the rows that come after one
which did, and they are inserted. The keyed path hands such repeated keys to the bulk path. A `DO
NOTHING` in `WITH` is staged after the inserts that PostgreSQL would run before it, and passes over
their keys. The search for exchanges also took a new row for one whose entry had been null, which
gave `MERGE` a false `23505` under `NULLS NOT DISTINCT`. It now leaves new rows out.

**Test.** `tests/sql/upsert_after_own_changes.slt`.

**Later.** A row whose key an earlier one had moved a row to got `23505` for `21000`, and `SET`
could fail or draw a number for a row that was then inserted. One more window now finds the first
kind. Without `WHERE`, only the first row with each key can update, so `SET` is computed for no
other.

**Cost.** A bulk upsert that assigns a column of its arbiter, other than by `c = excluded.c`, takes
up to five more windows. Not measured.

**Later still.** A `WHERE` that only compares columns of the existing row is the same for all the
rows that meet it, so there too `SET` is computed only for the first. `DO UPDATE` of a key that an
earlier part of `WITH` had inserted got `23505` for `21000`. If the upsert leaves its arbiter's key
alone, a duplicate under that arbiter can have no other cause, and now gets `21000`. That costs one
more query if the arbiter is not the primary key and an earlier part has written the same table.

**What is left.** With any other `WHERE`, the row that updates is known only after the join, so the
condition and `SET` are still computed for a row that is then inserted. An upsert that may change
its key still gets `23505` for `21000`. Joining the proposed rows to the earlier part's was tried.
It gave the right code, but changed the order in which `SET` drew numbers in statements that
succeed. The cases are in `tests/open_bugs/test_order_within_a_statement.py`.
