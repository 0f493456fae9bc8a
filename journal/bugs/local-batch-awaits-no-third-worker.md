# Drains that were refused failed a bulk write at once

**Found by** an independent review of the operator's tools, by a model.

**How it showed.** Three of four workers were drained at once, and two of the drains were refused.
An `UPDATE` got `58000` after 0.3 s, in 11 of 33 rounds.

**Cause.** For a moment the fourth worker had no second disk. The router waits that out, but a batch
for the writer's own slice went to the router only after other errors.

**Fix.** It goes there after this one too.

**Test.** `a_batch_for_a_workers_own_slice_waits_for_a_third_worker`. The simulator's bulk writers
always use the router.

**Cost.** If no second disk comes, such a write is refused some seconds later.
