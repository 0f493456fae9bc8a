# A count that was selected before its group key was believed unique

**How it showed.** `SELECT count(*) n, item ... GROUP BY item`, ranked by `n` and then sorted by `n,
item`, ignored `item`.

**Cause.** An aggregate declares its keys unique by position, and a projection leaves that on the
same position, whatever it puts there. Rows sorted by a unique column count as sorted by any longer
key.

**Fix.** No order that DataFusion infers is trusted. See [the page on grouping
sets](rollup-keeps-its-inputs-order.md).

**Test.** `tests/sql/inferred_properties.slt`.

**Cost.** As recorded there.
