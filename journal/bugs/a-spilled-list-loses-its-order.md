# A list lost the order of its rows when its grouping spilled

**Found by** an independent review of queries, by a model.

**How it showed.** `SELECT k, string_agg(x, ',') FROM (SELECT .. ORDER BY ..) s GROUP BY k` gave
lists in another order, with no error. So did `array_agg`. With 600,000 rows in 1,000 groups, on a
gateway of 128 MiB, every list was wrong.

**Cause.** DataFusion sorts each spill by its keys and merges the files. The merge is not stable, so
the pieces of one group's list were joined in any order.

**Fix.** Each partial list carries the number of the spill that made it, and the pieces are joined
by those numbers.

**Not chosen.** The binder could give the aggregate the subquery's keys as an `ORDER BY`. That keeps
a copy of the keys for every element, and misses the orders that have no keys, such as that of an
array's elements.

**Test.** `lists_keep_the_order_of_their_rows_through_a_spill`. The tests of that order had too few
rows to spill.

**Cost.** Four bytes for each partial list, which changes the messages between nodes. The time was
not measured.
