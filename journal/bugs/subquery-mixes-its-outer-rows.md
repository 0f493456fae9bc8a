# A correlated subquery mixed the rows for which it was computed

**How it showed.** `ARRAY(SELECT (SELECT name FROM label WHERE id = g) FROM unnest(ARRAY[5, 3, 9])
g)` gave the names in any order. So did `jsonb_agg` of objects that nest a subquery, over a sorted
derived table, and `row_number() OVER ()` beside a subquery numbered the rows wrongly.

**Cause.** The subquery becomes a join. [Order was kept](correlated-subquery-loses-its-order.md)
only within a query that is itself correlated.

**Fix.** Rows that come from a sort, an array, `VALUES` or a series are sorted again after their
subqueries are joined, unless the query sorts or aggregates them in a way that hides their order.
The rounds of a recursion are not, since it may have no end.

**Test.** `tests/sql/row_order.slt`.

**Cost.** One more sort. A `LIMIT` above such a query reads all of its series.
