# A salvage kept half of a commit, or let a transaction commit without its writes

**How it showed.** In two transcripts, which were written to attack [the fix for another
bug](outcome-on-one-disk.md).

1. A transaction added to a row twice, once before a copy was evicted and once after. It committed,
   and the survivor was lost before the commit was settled. The salvaged copy showed the first
   addition alone. In the same way it could show rows that had been rolled back to a savepoint.
2. A transaction inserted a row while the copy was away, and then began a bulk statement. It was
   still open at the salvage, which gave up the row. Its commit was then acknowledged.

**Cause.** In the first, the council still listed the commit, and the copy could not know that it
lacked some of the writes. In the second, the bulk statement had the insert's position recorded. A
proposal named only the positions that were not, because no recovery loses a recorded entry. A
salvage does.

**Fix.** A proposal names its recorded positions too, and gets `40001` if a salvage has given up one
of them. The council keeps the positions of each commit until it is settled. After the grant, a
salvaged copy asks which commits have writes beyond the end of its log. It undoes what it has of
those in the first entry of its epoch, which also moves its horizon.

**A gap in that fix.** One of 4,400 random transcripts still kept half of a commit. Its gateway was
silent, so another had adopted and settled it. The council then drops a commit's positions, but
keeps its outcome in case its own gateway wakes. The salvaged copy was not told to undo it, asked
for the outcome as for any orphan, and committed the part that it had. The council now names all
such commits too. The copy undoes those that it still has open, as it would had they been forgotten.
Naming one that it has already committed changes nothing. Transcripts of [interrupted and repeated
salvages](outcome-on-one-disk.md) found no further gap.

**Tests.** `a_salvage_keeps_no_part_of_a_commit_that_its_copy_has_only_in_part`,
`a_salvage_keeps_no_part_of_a_commit_that_was_settled_for_a_paused_gateway` and
`a_transaction_does_not_commit_after_a_salvage_has_lost_its_writes`.

**Cost.** The format is now 8, for the proposal, the council's stored state, one question and one
kind of log entry. The council holds a position for each slice of each unsettled commit, and a
salvage takes one more round trip to it. The cost to a commit has not been measured.

**Limit.** This is for one slice. A lost transaction still keeps its changes to the others.
