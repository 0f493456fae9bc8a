# An insert that had waited for its table stored a number that `setval` had passed

**Who found it.** An independent review of the admitted limits, by a model.

**How it showed.** A job locked a table, inserted `max(id) + 1`, and set the sequence to that. An
insert that had waited for the lock then stored the same id.

**Cause.** An insert draws before it waits. It was run again only if `setval` had gone back behind
its number, which was all that the test did.

**Fix.** Any `setval` since the draw fails a write, even one that has met a duplicate key. A first
statement is run again. The check follows a new timestamp for every write, since one by key may have
been delayed without ever meeting the lock.

**Test.** `an_insert_that_waits_for_its_table_keeps_no_number_that_setval_has_passed`.

**Cost.** An insert by key that draws numbers makes one more round trip to the council. Not
measured. Any later statement of a transaction gets `40001` if `setval` falls within it.

**What was not chosen.** The commit could check the sequence at no cost, but would fail whole
transactions for a `setval` that came long after their inserts.
