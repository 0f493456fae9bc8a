# A refresh and a writer each read what the other overwrote

**Who found it.** The documents admitted it, and an independent review of those, by a model,
reproduced it.

**How it showed.** A job refreshed a total of `stock`. A till read the old total and changed
`stock`. Both committed, under default settings, and no serial order explained it.

**Cause.** By design, a refresh that was not acted on was never validated.

**Fix.** Its proposal names the storage that it replaces. If a writer has used that since the
sources were read, the council refuses it, and it commits only if its sources validate. A writer
that is still at its early stamp is refused instead. [The
options](../binding-reads.md#a-writer-that-reads-the-old-view) are in the journal.

**Test.** `a_refresh_makes_no_cycle_with_a_writer_that_has_read_the_old_view`. An earlier test sent
a sale and a read of the view as one transaction, and so demanded this cycle. They are two
transactions now.

**Cost.** A refresh gets `40001` if a writer reads the view while its sources change, even if that
writer is not the one that changes them. Where both go on all the time it needs
`sources_as_of_start`. A proposal has a new field, in format 10.
