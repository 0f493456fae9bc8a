# A prepared query gave its values under other columns' names

**Found by** an independent review of clients and connectors, by a model.

**How it showed.** After `item (sku, price, cost)` was rebuilt as `(sku, cost, price)`, a prepared
`SELECT *` gave the cost as the price. After `ADD COLUMN` it was refused, but JDBC and asyncpg never
prepared it again. A prepared `FETCH` kept the names of an earlier cursor.

**Cause.** A portal was described with the columns of its `Parse`, and `Execute` compared only the
oids of their types. The error lacked the field `R`, by which those drivers know it.

**Fix.** `Bind` compares names, types and modifiers, as PostgreSQL does. It describes the statement
again only if the settings or the catalog entries of its plan have changed. `Execute` still compares
names and types, since a statement that is run again may meet a newer catalog. A `FETCH` takes the
columns of its present cursor, and is refused if they differ and the client does not ask for them.

**Test.** `a_changed_result_is_refused_at_bind_so_that_drivers_prepare_again`, in
`tests/clients/with_messages.py`, which also runs on PostgreSQL. No test had changed a table under a
prepared statement without changing a type.

**Cost.** A statement that gives rows takes its snapshot at `Bind`. So a prepared change with
`RETURNING` that begins its transaction waits for its timestamp, which it used to fetch meanwhile.
Not measured.

**Rejected.** Comparing with the gateway's newest catalog would keep that overlap. But that catalog
can lag another gateway's DDL, so the error would come at `Bind` or at `Execute` by chance.

**What is left.** A suspended `INSERT .. RETURNING` counts all its rows in its tag, where PostgreSQL
counts those of the last `Execute`.

**What a review of the fix found.** A lone prepared query got `40001` beside `ALTER POLICY`, 19
times in 11,908. A conflict now showed at `Bind`, which did not begin the transaction again as
`Execute` does. Both now use one rule. The test is
`a_prepared_query_meets_no_conflict_beside_changes_of_its_policy`. A user other than the
administrator also pays one more round trip for a prepared query that begins its transaction, since
`Execute` asks for the newest privileges.
