# A view that was read after the transaction's writes was not validated

**Found by** reading the rules of sources, after a review by a model had reported two reads around a
transaction's own `REFRESH` that went unvalidated. The report named neither.

**How it showed.** A job changed rows, refreshed a view, checked that view, and committed. A rival
read the rows that the job had changed, and changed the view's source. Both committed. With
`sources_as_of_start` that happened even where the job had written the source itself, although the
manual promised otherwise.

**Cause.** Only a write after the refresh counted as acting on the view. But to commit is an act
too. The model and the random interleavings had been written from the same rule.

**Fix.** Once the view has been read, the tables that the transaction has changed, truncated or
dropped are treated [like the old view](refresh-and-writer-make-a-cycle.md): the sources are
validated if a writer has used one of them meanwhile. The commit also counts as a use of the
sources, so that such a writer cannot be backdated afterwards. With `sources_as_of_start`, a source
that the transaction writes or locks is always validated once the view has been read.

**Rejected.** The first fix validated the sources after any earlier change of rows. A review ran
"insert a row into a log, refresh, count the view" beside a feed. Of twelve such cases, which had
all committed before, eight got `40001`. A mere reader of the view was enough, since it kept the job
from being backdated.

**A second read.** The definitions behind a view were validated only together with a table that it
had read. So a view of `SELECT rate()` could be acted on after that function had been replaced.

**Tests.** `a_view_that_is_read_after_the_writes_is_validated_too`,
`a_job_that_writes_and_then_looks_at_its_view_commits_beside_a_feed_and_readers`,
`a_writer_that_has_missed_the_writes_before_a_refresh_is_not_backdated`,
`a_source_that_is_locked_before_a_refresh_is_not_read_as_of_the_start` and
`the_definitions_behind_a_view_that_is_acted_on_are_validated`. The model has two more rules.

**Cost.** Uses are kept by table. So a job that updates its row of a table of statuses, refreshes
and reads the view can get `40001` beside a feed, if somebody updates another row meanwhile.

**What was not changed.** Every statement begins by saying that its reads are its own, so no later
read is taken for the view's. The count in the tag of `CREATE MATERIALIZED VIEW`, and the error of a
refresh that fails, are not taken for reads of the view.
