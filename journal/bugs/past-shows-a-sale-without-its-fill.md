# `AS OF` showed a sale without the fill that is ordered before it

**Who found it.** The documents admitted it, and an independent review of those, by a model,
reproduced it.

**How it showed.** An analyst filled a summary, and a sale committed meanwhile. For a time between
the two commits, one query counted that sale and an empty summary. No point of the serial order has
both.

**Cause.** A backdated commit is hidden until its decision, so that `AS OF` shows nothing that was
committed later. Commits that are ordered after it are not.

**Fix.** No answer keeps both promises, so a transaction gets `72000` if it reads such a table
together with one that may have changed since the fill's snapshot.

**Test.** `the_past_never_shows_a_sale_without_the_fill_that_precedes_it`.

**Cost.** The council knows only when a table last changed, so the other table counts even if it
changed only after that time.

**What was not chosen.** To refuse every such read of the target would lose the rows from just
before a bad job, which are what `AS OF` is most often asked for. Each table by itself is exact. So
two transactions can still put the two answers together, as can a restore to that time.
