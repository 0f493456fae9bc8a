# After a large `DELETE`, a worker's return cost a long reader its snapshot

**How it showed.** A read-only transaction was open while another deleted more than `undo_budget` of
whole segments. It went on reading, until a worker lost its disk and was rebuilt. Seconds later it
got `72000`. No answer was wrong.

**Cause.** A commit marks the segments that it has emptied, which keeps them out of the budget. A
checkpoint left the mark out. So a worker that restarted or caught up from one found its budget
full, and gave up the old snapshots. The mark cannot be worked out again: only the transaction's
statements tell a deleted segment from an updated one.

**Fix.** A checkpoint stores such a segment under a new variant. Other parts keep their bytes.

**Test.** `a_checkpoint_keeps_which_segments_are_outside_the_undo_budget`.
