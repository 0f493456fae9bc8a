# A takeover asked for a deleted file for ever, and its trial counted as no progress

Both were found in trying to break [an earlier fix](takeover-goes-past-a-lost-file.md).

**How it showed.** A file of a record was deleted while its third worker ran, and the survivor was
then lost. No commit relied on the file, yet the slice was refused until that worker restarted.
Separately, with nothing damaged, requests got `58000` if a spare machine took over 7 s to try the
end of the record. A compaction and a long transaction after the last commit are enough for a trial.

**Cause.** The third worker said from memory which files it had. The download failed, and a failed
download ends the attempt before any of the batch's entries is applied. And only entries that the
copy itself applied counted as progress.

**Fix.** The third worker looks at its disk before it answers. A trial counts as progress whenever
it gets further than any before it, so one that fails again and again keeps no request waiting. The
spare machine is now freed before its files are fetched. A record that has been tried from its
snapshot is not tried again, since that second trial was no progress.

**Test.** `a_takeover_stops_short_of_a_file_that_was_deleted_under_a_running_third_worker` and
`requests_wait_while_the_end_of_a_long_record_is_tried`. The scenarios between them cover records
that begin with a snapshot, and a power cut at each moment of the takeover.

**Cost.** The third worker opens each file once more.

The trial was still made twice after real damage, which [a later fix](slow-takeover-is-refused.md)
has ended.

## A file that could not be opened

**How it showed.** As above, but the file existed and the third worker could not open it. The slice
was refused for as long as that lasted.

**Cause.** Such a file may come back, so its failed download was left to end each attempt.

**Fix.** If the third worker itself answers that it cannot read the file, and first did so 2 s ago,
the takeover goes on as if the file were lost. It asks for the file again in every attempt. A copy
that has every commit, and lacks only such files, does not go on to a state that lacks another.

**Test.** `a_takeover_stops_short_of_a_file_that_the_third_worker_cannot_open`, and the three
scenarios that follow it.

**Cost.** If the file would have come back after more than 2 s, the open transactions that wrote
after it lose their writes and are rolled back.
