# With `sources_as_of_start`, a refresh could take a view back in time

**How it showed.** A job began, somebody else refreshed a view, and the job updated a row that had
changed meanwhile. Its own `REFRESH` then committed, and the view's total fell from 10 to 2.

**Cause.** The update moved the snapshot past the other refresh, so the view's entry gave no
conflict. The sources were still read at the start.

**Fix.** A refresh gets `40001` if the view's entry has changed since its sources' timestamp.

**Test.** `a_refresh_as_of_the_start_never_takes_a_view_back_in_time`.

**Cost.** None but that refusal, which a job whose snapshot had not moved already got.
