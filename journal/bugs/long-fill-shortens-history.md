# A long fill shortens the history of its target

This bug is open. It refuses a read, and gives no wrong row.

**Found by** [the check of the promises](../checks-of-the-promises.md#at-0c143543), in `past-budget`
on an overloaded machine.

**How it shows.** With a `history_retention` of 5 s, three reads `AS OF` 2 to 4 s ago got `72000`,
"snapshot .. is older than the horizon". Each time lay within a fill of that table, which had begun
6 to 9 s before the read. It needs no fault, and `8c5037bc` has it too.

**Cause,** by reading. A fill is ordered at its snapshot, so a time within it is read at the
timestamp before that snapshot (`table_entry_at`). The history's horizon does not wait for that
timestamp. So the times within a fill are all lost once its beginning is older than the retention.
With the default of a day, a fill of an hour costs its target up to the oldest hour. A `REFRESH` did
not show it.

**What to try.** Hold the horizon before each backdated commit whose decision is within the
retention. That keeps more history on every worker.

**Test.** `tests/open_bugs/test_history_within_a_long_fill.py` is expected to fail.
