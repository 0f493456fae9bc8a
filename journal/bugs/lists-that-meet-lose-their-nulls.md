# Two IN lists that met during planning lost their nulls

**How it showed.** `DELETE .. WHERE (1 = 1 AND kind NOT IN (1, 2, 3, 4)) OR (2 = 2 AND kind NOT IN
(5, 6, 7, 8))` also deleted the rows whose `kind` was null. A view's list and its reader's could
meet in the same way.

**Cause.** DataFusion's simplifier intersects and subtracts lists as plain sets. The binder guarded
only lists that were written side by side, but folding, factoring and the pushing of filters bring
others together.

**Fix.** The guard is now around the simplifier, in `crates/rewrite/src/lists.rs`. For each call,
lists are put under aliases, which it does not look through. So is a column that is mentioned often
enough for two lists to be made of its equalities.

**Test.** `tests/sql/in_lists.slt`.

**Cost.** Planning walks each condition a few more times. Two lists of one column are both tested,
unless storage applies them. Not measured.
