# An aggregate whose ORDER BY repeated a key ignored its last key

**How it showed.** `array_agg(id ORDER BY kind, kind, id DESC)` was not ordered by `id`, or got
`XX000` when it was computed in two steps.

**Cause.** DataFusion's accumulator drops the repeated key, but is still given a column for it.

**Fix.** The accumulator is told of keys that all differ. That is done as it is made, so it also
covers keys that become equal during planning. It has since been replaced by [one of our
own](../ordered-aggregates.md), which drops no key.

**Test.** `tests/sql/repeated_keys.slt`.

**Cost.** None.
