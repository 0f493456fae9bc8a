# `RETURNING` gave inserted rows in another order than they were sent

**How it showed.** Django's `bulk_create` gives the nth object the nth key that comes back. With an
upsert on a `UNIQUE` column 4 of 4 objects got each other's keys, and with a plain insert of 10,000
rows from arrays 9,998 did. A later `save()` then overwrote another row.

**Cause.** The returned rows were sorted by their ids in the staging table. Those are drawn after an
upsert's join has reordered the rows, and above 8,192 rows nothing was sorted at all.

**Fix.** If the source is a list, is sorted, or reads no table, its rows are numbered before
anything else happens to them. The number is staged with each row, and the result is sorted by it at
any size, also when a `WITH` query passes it on.

**Test.** `tests/sql/returning_order.slt`, and
`any_number_of_inserted_rows_are_returned_in_the_order_of_their_array`. The earlier tests sorted
what came back, since SQL promises no order.

**Cost.** Such an insert numbers its rows in one stream, and sorts them once. An insert without
`RETURNING` is unchanged. Not measured.

**A list with a subquery.** The fix took a list's rows to arrive in order. But a `VALUES` list with
a subquery is planned as a union of its rows, and a row that waited for workers came last. So keys
were still mispaired, serial numbers were drawn out of order, and `DO NOTHING` kept the later of two
rows. A long `UNION ALL` of constants was shuffled too, even without a subquery.

Each row of such a list now has its place as a column, and the union is sorted by it
(`listed_rows.rs`). A value that calls a sequence is computed after the sort, from the answers of
its subqueries. Numbers that are drawn within subqueries come in order because a union that draws
now reads one input after another. The rows without subqueries are one input, so a list of 20,000
rows with a few subqueries no longer gets `0A000` for the size of its plan.

An insert from an array, a series or a list also counted as unordered if a subquery read a table.
Its plan is now asked whether the rows have a written order.

The test is `tests/sql/listed_rows.slt`. The cost is one sort of the list at the gateway, and that
the branches of a union that calls `nextval` no longer overlap. Neither was measured. The sort also
needs every row, so under a `LIMIT` a later row's subquery may fail, or its `nextval` leave a gap,
where PostgreSQL would have stopped before it.
