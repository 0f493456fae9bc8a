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
now reads one input after another. Neighbouring rows of `VALUES` without subqueries are one input,
so a list of 20,000 rows with a few subqueries no longer gets `0A000` for the size of its plan.

An insert from an array, a series or a list also counted as unordered if a subquery read a table.
Its plan is now asked whether the rows have a written order.

The test is `tests/sql/listed_rows.slt`. The cost is one sort of the list at the gateway, and that
the branches of a union that calls `nextval` no longer overlap. Neither was measured.

**That sort waited for every row.** `SELECT generate_series(1, 1000000000) UNION ALL SELECT 1 LIMIT
3` read the whole series, as did a cursor or an `EXISTS` over it. A `LIMIT` also waited for a later
row's subquery, and failed with it. And constant branches, being one input, computed columns that
nothing read, such as the `current_setting` of a missing setting.

A union's branches now stay apart, and its inputs are in the written order. If the sort has a limit
or a long series, and each input is in order by itself, the gateway reads the inputs in turn instead
(`in_turn.rs`). Their subqueries still overlap. The tests are at the end of `listed_rows.slt`.

Numbering a series' rows has a cost: a sum over two series of five million took 0.5 s for 0.2 s, in
a debug build. A list also called its sequences for rows beyond a `LIMIT`, until such lists were
[read in turn](../effects.md) and no call was postponed.
