# A sorted LATERAL subquery lost its order in the join

**How it showed.** `array_agg(z.id)` over `t, LATERAL (SELECT .. ORDER BY id DESC) z` came in any
order. So did the rows of a lateral `VALUES`, of a sorted SQL function, and of `LEFT JOIN LATERAL
unnest(..)`.

**Cause.** Decorrelation drops the sort, and the join mixes the rows.

**Fix.** The subquery's order is kept in columns. A query that would show it sorts by its outer
rows' order or keys, and then by those columns.

**Test.** `tests/sql/lateral_order.slt`. The fuzzer compares rows only in an order that is written.

**Cost.** One more sort at the gateway, unless the query has `ORDER BY`, or only aggregates that
ignore order, or the subquery has `LIMIT 1`. Not measured.

**Flaws in the fix.** The rows of a view or a subquery were told apart by all their columns, so a
column that the query did not use was computed, and could fail. Counting only the columns that need
no computing made rows that differ in nothing else take turns. Adding the columns that looked safe
still did that, and let an overflow or a subquery in an unused column fail the query. No choice of
columns can part equal rows. So outer rows that are not simply a table's now also get a number from
a counter. It only breaks ties, so conditions pass it. A query that has such numbers is not resumed
halfway after a worker fails, but is run again, and its result is held until it is complete.

The sort for a second lateral subquery also put the elements of an earlier `unnest` in the order of
their values. Generated chains of lateral joins showed it. They are now sorted by their places.
So are the elements of a table's array that a correlated subquery is joined to, or that a lateral
subquery gives. That costs such queries the same sort, under the same conditions.

The plans also grew. A chain of six lateral `VALUES` of several rows each can now pass the limit on
a plan's steps and get `0A000`, where it took seven before. Chains of fourteen with one row work.

`FROM t, unnest(list) e ORDER BY t.id` still shuffled each row's elements. SQL allows that, but
PostgreSQL keeps them in order when it reads `t` by its key. The lateral order now breaks the ties
of `ORDER BY`, except for `WITH TIES`. That costs such a sort a few more keys.
