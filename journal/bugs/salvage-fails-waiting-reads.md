# A read that was waiting for a salvage got `72000`, and was told of the undo budget

**How it showed.** In the [check of the promises](../checks-of-the-promises.md), 13 one-row reads
in five salvages got `72000` at the moment that their slice came back. The message said that the
worker had dropped its before-images to stay in `undo_budget`.

**Cause.** A salvage [ends all earlier snapshots](cache-keeps-salvaged-rows.md) of its slice, since
they may have shown what is lost. That includes those of statements which were only waiting for it.

**Fix.** A statement that gets `72000` before its transaction has shown the client anything is run
again in a new transaction, as after a conflict. The message names a salvage too.

At first a query whose rows are streamed still got the error, because it reads nothing until its
rows are asked for, and by then its statement had been answered. The session now waits for the first
rows of a transaction's first query, or `COPY TO`, before it answers. It runs a statement again
twice at most, since two workers share two slices, and `salvage` now does all its slices at once.

**Tests.** `a_read_that_is_waiting_for_its_slice_is_answered_after_a_salvage` and
`a_streamed_query_that_is_waiting_for_its_slices_is_answered_after_a_salvage`.

**Cost.** A first statement that outlives the undo budget may run three times before it fails.

**Limit.** A query that has already given rows, from other slices, cannot move to a later snapshot.
It gets `72000` like any transaction that began before the salvage, and so does a cursor.
