# A third worker dropped a quiet slice's record, and nobody knew

**How it showed.** A worker was drained, and one row of a quiet slice was updated. Writes to other
slices then filled the third worker's log. `status` showed no slice on one disk, and yet the loss of
the survivor's disk stranded the row.

**Cause.** The record's few entries kept the log from being trimmed, so the third worker abandoned
it. The survivor heard of that only in answer to its next entry. There was a relative: a survivor
that had trimmed its own record and then restarted took its checkpoint for the last entry that the
peer had. A new third worker was then given a record that began too late to be of use.

**Fix.** The third worker carries the entries forward to the end of its log, and trims the old
files. A checkpoint now says how far the peer has the log, and an abandoned record remembers it.

**Test.** `a_quiet_record_outlives_the_trimming_of_the_third_workers_log` waits until every file
that held the record is gone.
`a_new_third_worker_is_given_a_snapshot_of_what_the_survivor_has_trimmed` covers the relative.

**Cost.** Entries are written again when the log that they hold back is over the budget and twice
their size. Not measured. A checkpoint has one more field.
