# Grouping sets were believed to keep their input's order, so the sort above them was skipped

**How it showed.** `GROUP BY ROLLUP (a, b) ORDER BY a, b` over sorted rows put the subtotals last,
and a window above it saw each partition in pieces.

**Cause.** DataFusion carries orderings and constants through the keys of an aggregate, although
grouping sets pad them with nulls. It is one of many false inferences. The binder hid from it only
the columns for which one was known.

**Fix.** The inferences are stopped where they are used, in `operators/order.rs`. The only order
that is trusted is that of a sort, through filters, limits, windows and projections that keep its
keys. A window gets a sort unless its input has such an order. Just before a plan runs, on a gateway
or a worker, each other sort, and each other aggregate that expects sorted input, is rebuilt over a
node that has no properties. The hiding in the binder is gone.

**Test.** `tests/sql/inferred_properties.slt`.

**Cost.** Rows that happen to be in order, as those of a series or of a join with a sorted probing
side are, get sorted again, or are grouped by hashing, which takes memory or spills. Not measured.
No format changes.
