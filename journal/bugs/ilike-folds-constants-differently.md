# ILIKE folded case differently when its pattern was a constant

**How it showed.** `'İstanbul' ILIKE 'istanbul'` was false, and true with the same pattern from a
column.

**Cause.** Short constant patterns went to Arrow, which folds case by other rules.

**Fix.** Such a test becomes `lower(text) LIKE lower(pattern)`.

**Test.** `tests/sql/case_folding.slt`.

**Cost.** The text is copied in lower case. Not measured.
