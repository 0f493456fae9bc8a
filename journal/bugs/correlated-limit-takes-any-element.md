# A correlated LIMIT took arbitrary elements of an array

**How it showed.** `(SELECT e FROM unnest(list) e LIMIT 1)` differed from `list[1]` in 178 of 300
rows. `SELECT id, generate_series(1, 5) FROM t ORDER BY id` shuffled each row's elements.

**Cause.** The limit became `row_number()` over the outer row with no order, and sorts are not
stable. A query's own sort came after its set-returning functions.

**Fix.** An unnest gives its ordinals as [the order of its
rows](correlated-subquery-loses-its-order.md). As in PostgreSQL, a query sorts first, unless a key
needs the set.

**Test.** `tests/sql/row_order.slt`.

**Cost.** The sets of a sorted query are expanded at the gateway, and its `LIMIT` no longer shortens
the sort. Where a correlated subquery relies on the order of elements from many rows, those rows are
numbered, at the gateway if they are not correlated themselves.
