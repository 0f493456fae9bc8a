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

## Two transactions

This part is [a limit of the promise](../../docs/promises.md#2-transactions-are-serializable). The
source must show the sale, which was acknowledged before that time. The target must not show the
fill, which was committed after it. So a fix must refuse one of the two reads, or the fill.

| what is refused | result |
| --- | --- |
| The target, for any time within the fill. | This was built, and the open case passed. But a regression case failed, which reads the target alone for a time before the fill's `INSERT`. `a_backdated_fill_is_not_seen_before_it_committed` asks for the same. |
| The source. | It may have been answered before the fill commits. Every table that changes would also lose its history for as long as any fill runs. |
| Whichever is asked second. | Each read of the past would need an entry in the council's log, and a dashboard's read would take away the rows from before a bad job. Not built. |
| The fill. | No fill could commit beside a feed without locking it. |

The first is two lines in `table_as_of`, if reading a target within its fill is ever given up.

A later look found no narrower refusal, and built none. To refuse the target only from the fill's
first write on leaves the times before that, and another regression case asks for just such a read.
To refuse whichever is asked second contradicts the test above, which reads each of the two tables
by itself.

## Why no format would help

A third look asked whether anything that the council could store would give both reads a right
answer. Nothing would. Take a fill F that has read the source, a sale S that then commits, a time T,
and F's commit, in that order.

1. F lacks S, so every serial order has F before S.
2. S was acknowledged before T, so the source as of T has it.
3. F's commit was asked for after T, so the target as of T lacks it.

Each answer is thus fixed by a promise of its own, and together they are no prefix of any serial
order. That leaves the four refusals above. Each takes away a read or a commit that the documents
promise, and the only one that spares `a_backdated_fill_is_not_seen_before_it_committed` and every
fed table's history is the third, which makes one user's answer depend on what another has asked.

What the two reads show is the state that was committed at T. A crash then would have left just
that, since F would have been rolled back. So a restore to T is a system in which F never ran, and
breaks no constraint. Each of the two transactions is serializable too, one before F and one after
S. Only the claim that they are at one place is untrue.

A backup that begins during a fill meets the same three facts with T as its snapshot. It is one
reader of both tables, so there the fill is refused.
