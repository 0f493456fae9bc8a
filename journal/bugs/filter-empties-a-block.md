# An aggregate failed if its `FILTER` passed no row of a block

**How it showed.** `max((kind = 'voucher')::int) FILTER (WHERE kind = 'voucher')`, with a
`GROUP BY`, failed with `XX000`.

**Cause.** The shared condition was computed once, as codes. An accumulator is called even with no
rows, so that it learns of new groups, and its argument was then computed from those codes. That
replaces the unused values with the first row's, and there was no first row.

**Fix.** An expression over no rows is computed from empty arrays.

**Test.** `tests/sql/filters_on_blocks.slt`.
