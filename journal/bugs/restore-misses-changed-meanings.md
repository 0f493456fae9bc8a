# A restore did not warn of some changed meanings

**Found by** an independent review of the upgrade, by a model. The known issues had the backup
without tables.

**How it showed.** A view that groups by `date_trunc('day', at, 'MSK')` had one group at `c70c74a5`,
and two after a restore that printed no warning. A still older backup got no warnings at all if it
had no table.

**Cause.** The review knew only the rules that changed in format 8, and only a table's entry shows
that a backup is older than that. The [later fixes](three-rare-results.md) had no test with a
backup.

**Fix.** Each change is listed with its format in `database/meanings.rs`, which now has those of
format 9. It also names the roles to which `SET ROLE` gives a superuser's powers. An old backup
without tables is taken for the oldest.

**Test.** `each_change_of_format_9_is_found_and_its_neighbours_are_not` and
`an_unnumbered_backup_without_tables_is_taken_for_the_oldest`.

**Cost.** The tests go by tokens, so any literal `'MSK'` gets a needless warning.

**A constant under a name.** The test for grouping sets looked for a key with a literal and no word.
So it missed `SELECT 2 AS two, x + 2 .. GROUP BY ROLLUP (two)`, a constant with a cast or a call,
one that shares a set with a column, and a function's parameter. It now walks the parsed query, and
follows names and positions to their results. That also ends the needless warning for `ROLLUP (1,
2)`. The test is `a_constant_key_is_found_however_it_is_named`. The earlier one had only `1 + 1`.
