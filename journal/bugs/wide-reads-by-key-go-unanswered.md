# A read of wide rows by key ended in an internal error

**How it showed.** With no fault, a read by key of wide rows on several slices of one worker got
`XX000`. It came with the [limit on such reads](reads-by-key-pile-up.md).

**Cause.** A worker stops answering a message's requests once a lock call among them gives way. It
took a read that was refused for its size for such a call, and left the other reads unanswered.

**Fix.** A message that holds only reads is always answered in full.

**Test.** `wide_rows_are_read_from_several_slices_of_one_worker`.

**Cost.** None is known.
