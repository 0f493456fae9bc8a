# A constant on the padded side of an outer join was counted once for each batch

**How it showed.** `count(DISTINCT returned)` over `LEFT JOIN (SELECT id, 1 returned ...)` gave 2
for 1. A column that was equal to it went unsorted.

**Cause.** DataFusion keeps the constants of a padded side. The binder hid them from its own sorts
and groupings, but not from those that the optimizer adds, nor through an equality.

**Fix.** No order that DataFusion infers is trusted. See [the page on grouping
sets](rollup-keeps-its-inputs-order.md).

**Test.** `tests/sql/inferred_properties.slt`.

**Cost.** As recorded there.
