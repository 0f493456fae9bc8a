# Without a majority of the council, a writer waited for ever behind a commit in doubt

**How it showed.** A `COMMIT` ended in `40003`, and a writer that needed one of its rows got no
answer for the whole outage, where `58000` is promised.

**Cause.** Only the council can end a transaction that is in doubt or an orphan. The slice answered
that the writer must wait, which is no error, so nothing looked for an outage.

**Fix.** A writer, a bulk writer or a reader that has waited 2 s for another transaction watches the
council, and gets `58000` once most members have been silent for 4 s.

**Test.** `without_a_council_nobody_waits_for_ever_behind_a_commit_in_doubt`, for both kinds of
writer, and `without_a_council_no_reader_waits_for_ever_for_a_decision`.

**Cost.** A node with such a waiter pings each member once a second.
