# A batch whose snapshot was pinned committed later, with stale reads

**How it showed.** A batch read a column that others were adding to, and then inserted children of a
parent whose deletion had been acknowledged. Beside one client that added 25 times a second, 31
batches of 100 committed an orphan.

**Cause.** A pending addition made the read look overwritten, so the snapshot was pinned and the
locked ranges were read as they had been. Reads under a range were never recorded. Once the
additions were folded the first read was valid again, and the batch committed at a new timestamp.

**Fix.** A pinned transaction records its reads under ranges like plain ones. Whatever later moves
its snapshot or commits it validates them.

**Test.** `a_batch_that_read_a_locked_range_as_it_was_commits_no_orphan`.

**Cost.** A pinned batch validates more filters at commit. Not measured.
