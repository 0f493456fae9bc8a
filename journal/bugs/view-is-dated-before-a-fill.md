# `rows_as_of` was before a fill that the view had

**Who found it.** An independent review of the fixes to transactions, by a model.

**How it showed.** A fill committed after a job's snapshot, and was backdated to before it. The job
refreshed a view of the fill's target. The view had the fill's rows, and the target `AS OF` its
`rows_as_of` did not.

**Cause.** A snapshot shows a backdated commit at once, and `AS OF` only from its decision on. The
test of `rows_as_of` had no fill.

**Fix.** A refresh asks the council whether its sources had such a commit. If so, the view is dated
at the present, provided that all it has read is still the same. Otherwise there may be no time that
shows its rows, and `rows_as_of` is null.

**Test.** `a_view_of_a_backdated_fill_is_not_dated_before_that_committed`.

**Cost.** One more round trip for each refresh.

**What was not chosen.** The refresh could get `40001`. But its rows are right, and it is promised
to commit whatever happens to its sources.
