# Groups of sorted rows lost their order in a spill, and were not sorted again

**How it showed.** `GROUP BY customer, year` over rows sorted by `year`, with little memory, and
`ORDER BY year LIMIT 100` above it, gave rows of the wrong year.

**Cause.** The aggregate promises the order of its input, but sorts what it spills by the keys as
they are written.

**Fix.** No order that DataFusion infers is trusted. See [the page on grouping
sets](rollup-keeps-its-inputs-order.md).

**Test.** `groups_of_sorted_rows_are_sorted_again_after_a_spill`.

**Cost.** As recorded there.
