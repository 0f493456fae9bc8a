# A cursor's session got `54000` after some millions of rows

**Found by** the model that wrote the test for [rows that were sent
twice](rows-are-sent-twice-after-damage.md).

**How it showed.** A cursor over 12 million rows was read 100,000 at a time, under the default
settings. After 4.2 million, even `SELECT 1` was refused in its session.

**Cause.** The gateway keeps 16 bytes for each row that it has streamed. Those were limited by what
a statement may hold, but count against the eighth of the gateway that a session may keep between
statements.

**Fix.** Once a query has stayed open between two statements, its hashes may take half of that
share. The rest of its result is then held, as it was at the old limit. A spool keeps at most a 32nd
of the pool in memory, so that it fits there too.

**What was rejected.** The same limit for every query would send more large exports through the
disk.

**Test.** `damage_to_a_result_that_is_being_sent_repeats_no_row` reads such a cursor up to its held
rows. The cursors of earlier tests were too short.

**Cost.** On a gateway of 1 GiB, a cursor's rows after the first 2 to 4 million go through its disk.
