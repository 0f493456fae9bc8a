# A dump beside a restart of a sequence saved it behind its rows

**Who found it.** A tester of the real system, which was a model.

**How it showed.** A dump took its snapshot, and another session ran `TRUNCATE .. RESTART IDENTITY`
and an insert. The dump had the 500 old rows and a sequence at 32, or failed with `42P01`.

**Cause.** The council takes note of a counter's origin at the next lease. If the origin was swept
away before any, it answered with the one from before the last `setval`, or with none. No test read
a sequence in an old snapshot.

**Fix.** The origin in the reader's own snapshot is used if it is the later one.

**Test.** `a_sequence_stays_past_the_rows_of_an_old_snapshot`.

**Cost.** A query of a sequence is planned each time.
