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

**Cost.** None was measured.

**The move itself** was mended later. The copier passes over a file that both copies have given
whole and damaged, and catch-up takes it as it is, as in healing. The test is
`a_worker_moves_although_a_file_is_damaged_in_both_copies_and_its_directory_stays`.

The former directory stays, with an alert that names the file, since it may have pieces that the
others lack. That once [kept its machine from leaving](kept-directory-stops-a-resize.md).

**What is left.** A file that is unreadable in a copy, and not intact in the other, still stops the
move.
