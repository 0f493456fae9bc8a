# A join of two sorted inputs was believed sorted by both

**How it showed.** `ORDER BY day, place` over a join of two windowed queries left the places in any
order, and a window above such a join gave wrong sums.

**Cause.** DataFusion appends the order of the hashed side to that of the probing side. That is
false when the probing side has ties.

**Fix.** No order that DataFusion infers is trusted. See [the page on grouping
sets](rollup-keeps-its-inputs-order.md).

**Test.** `tests/sql/inferred_properties.slt`.

**Cost.** As recorded there.
