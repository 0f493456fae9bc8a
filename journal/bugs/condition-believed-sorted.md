# A condition on two sorted columns was believed sorted

**How it showed.** `SELECT DISTINCT points > 3 OR place > 50000`, over rows sorted by both, gave
`true` twice.

**Cause.** DataFusion derives an order for `AND`, `OR` and comparisons without regard to nulls.

**Fix.** No order that DataFusion infers is trusted. See [the page on grouping
sets](rollup-keeps-its-inputs-order.md).

**Test.** `tests/sql/inferred_properties.slt`.

**Cost.** As recorded there.
