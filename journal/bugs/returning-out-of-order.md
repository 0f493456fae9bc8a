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
