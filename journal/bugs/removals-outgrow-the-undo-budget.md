# A chain could not be restored into fewer workers

**Found by** an independent review of backups, by a model.

**How it showed.** Six workers with `undo_budget=8MiB` updated 40% of 1.6 million rows. Two with the
same settings failed every restore of that chain, since the undo journal was full.

**Cause.** One transaction applied the removals of up to eight files for each worker. The tests had
too few removals.

**Fix.** A round that outgrows the budget is halved, down to one file.

**Test.** `removals_that_outgrow_the_undo_budget_are_restored_in_smaller_rounds`.

**Cost.** The rounds that failed are wasted. If one file's removals are too many, the budget must
still be raised.
