# A repeated grouping failed although no row needed it

**Found by** an earlier review, by a model. It was among the known issues.

**How it showed.** A large grouping with `sum(1 / n)` that a query had twice got `22012`, under a
condition that no row passed.

**Cause.** A grouping that is shared is computed before the rest of its query.

**Fix.** One that may well fail, as by a division by a column or a cast from text, is not shared.

**Test.** `a_repeated_grouping_does_not_fail_if_no_row_needs_it`.

**Cost.** Such a grouping is computed once for each mention.
