# DISTINCT ON the result of a window function failed

**How it showed.** `SELECT DISTINCT ON (r) id, rank() OVER (ORDER BY a) r FROM t ORDER BY r, id` got
`42703`.

**Cause.** The rule for common subexpressions takes adjacent windows as one node. It computed an
expression of the lower window's result beneath both.

**Fix.** The rule is skipped for a plan in which a window uses the result of one directly beneath
it.

**Test.** `tests/sql/guarded_values.slt`.

**Cost.** Such a plan may compute an expression twice.
