# A resize that could not copy a file never stopped

**Found by.** An independent review of the fixes to resizing, by a model.

**How it showed.** A file that only a table's history named was damaged in both copies. `resize`
went on waiting for the worker's files until it was killed, after 400 s. It is to stop after 90 s
without progress.

**Cause.** The copier fetched the file in every pass, counted its bytes, and took them back. Any
change of the count was taken for progress.

**Fix.** Once the count has fallen more than three times, only a new highest count is progress. The
highest count alone would stop a resize whose destination has merely begun again.

**Tests.** `bytes_that_are_taken_back_again_and_again_are_no_progress`. The earlier stalls were of
dead machines, whose count stands still.

**What is left.** The worker cannot move until the table is dropped, or that history has expired,
and the file is not named. New files count as progress, so under steady writes the command goes on.
