# A correlated subquery lost the order of its derived table

**How it showed.** `(SELECT json_agg(z) FROM (SELECT id FROM child WHERE parent = t.id ORDER BY x)
z)` gave the children in any order, and `LIMIT 1` over such a table, view or function gave the wrong
row.

**Cause.** Decorrelation drops every sort. It recovered an order only from a sort that lay directly
beneath a limit. The fuzzer never relied on the order of a derived table.

**Fix.** Before a subquery is decorrelated, `bind/row_order.rs` carries the order of its rows
upwards in columns, and gives them to each limit, gathering aggregate and window that has no order
of its own. An order comes from a sort, a window, an unnest, a series, `VALUES`, `UNION ALL` or the
rounds of a recursion. It passes through projections, filters, limits, views and the left side of a
join. The rows that come out of a `LATERAL` join still have no particular order.

**Test.** `tests/sql/row_order.slt`.

**Cost.** Such aggregates now sort their values, and so take as much memory as those with an `ORDER
BY`. `ARRAY(SELECT .. FROM unnest(list))` over 50,000 rows took twice as long, in one run of a debug
build on a busy machine.
