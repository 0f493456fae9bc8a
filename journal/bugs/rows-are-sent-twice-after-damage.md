# Rows were sent twice after damage to a temporary file

**Found by** an independent review of [the checksums of temporary
files](temporary-files-have-no-checksums.md), by a model. No release had it in that form.

**How it showed.** A cursor gave 14 million rows of 9 million, with no error, when a bit of its file
at the gateway was flipped while it was being read.

**Cause.** The held rest of a result is sent without hashes, since the query has ended by then. But
reading it can fail, and the gateway then ran the query again as if every sent row had a hash. A
failed read after two workers' failures did the same.

**Fix.** The gateway counts the rows that it sends, and tries again only if it has as many hashes.
Otherwise the client gets `58030`.

**Test.** `damage_to_a_result_that_is_being_sent_repeats_no_row`. The earlier test damaged files
only before the first row was sent.

**Cost.** None.
