# A view that was read after the transaction's writes was not validated

**Found by** reading the rules of sources, after a review by a model had reported two reads around a
transaction's own `REFRESH` that went unvalidated. The report named neither.

**How it showed.** A job changed rows, refreshed a view, checked that view, and committed. A rival
read the rows that the job had changed, and changed the view's source. Both committed. With
`sources_as_of_start` that happened even where the job had written the source itself, although the
manual promised otherwise.

**Cause.** Only a write after the refresh counted as acting on the view. But to commit is an act
too. The model and the random interleavings had been written from the same rule.

**Fix.** Any change of rows that others can see counts, and so do an earlier `TRUNCATE` and `DROP
TABLE`. An earlier change of definitions alone does not, or a job could not drop a view, make it
anew and look at it beside a feed. The names that it redirects [have their own
rule](rebuilt-view-makes-a-cycle.md).

**A second read.** The definitions behind a view were validated only together with a table that it
had read. So a view of `SELECT rate()` could be acted on after that function had been replaced.

**Tests.** `a_view_that_is_read_after_the_writes_is_validated_too` and
`the_definitions_behind_a_view_that_is_acted_on_are_validated`. The model and the interleavings now
demand the wider rule.

**Cost.** A job that writes, refreshes and then reads the view can get `40001` beside a feed, as one
that wrote last always could. It can read the view after its commit, or use `sources_as_of_start`.

**What was not changed.** Every statement begins by saying that its reads are its own, so no later
read is taken for the view's. The count in the tag of `CREATE MATERIALIZED VIEW`, and the error of a
refresh that fails, are not taken for reads of the view.
