# A resize that could not copy a file never stopped

**Found by.** An independent review of the fixes to resizing, by a model.

**How it showed.** A file that only a table's history named was damaged in both copies. `resize`
went on waiting for the worker's files until it was killed, after 400 s. It is to stop after 90 s
without progress.

**Cause.** The copier fetched the file in every pass, counted its bytes, and took them back. Any
change of the count was taken for progress.

**Fix.** When the count falls to the same point again, the time since the first fall counts as time
without progress. Counting only new highs would stop a resize whose destination has merely begun
again. A first attempt did so after three falls, and still ran past 200 s. The count is sampled
about once a second, so probably few of the falls are seen.

**Tests.** `bytes_that_are_taken_back_again_and_again_are_no_progress`. The earlier stalls were of
dead machines, whose count stands still.

**What is left.** The worker cannot move until the table is dropped, or that history has expired,
and the file is not named.
