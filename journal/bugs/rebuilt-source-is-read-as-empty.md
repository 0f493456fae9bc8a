# With `sources_as_of_start`, a source that was rebuilt meanwhile was read as empty

**Who found it.** An independent review of transactions, by a model.

**How it showed.** A job's snapshot moved while an analyst ran `TRUNCATE` and filled a table again.
The analyst then committed, and the job counted no rows there, where there had been 2 and were now
100.

**Cause.** The job asked whether a change to the table had been decided between its start and its
snapshot. This one was backdated into that span, and decided after it. So the new storage was read
at the start. No test had a backdated commit beside the setting.

**Fix.** The catalog entry at the start is compared with that at the snapshot. So is a view's before
a refresh, and a source's before its reads are validated.

**Test.** `a_source_is_not_read_in_storage_that_a_backdated_commit_gave_it`.

**Cost.** The read gets `40001`, as it did after any other rebuild.
