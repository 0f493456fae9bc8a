# A backup under a fast clock answered for later times

**Found by** an independent review of backups, by a model.

**How it showed.** The clock jumped a day ahead, a backup ran, and the clock was set right. `restore
--at` of any time in the next day gave the rows from before the jump.

**Cause.** The first backup whose end was not before the time was taken, and no other was asked. For
that one, the clock had skipped the time. No test of backups had a wrong clock.

**Fix.** Every manifest is heard. A backup does not answer if the clock showed the time in a later
period, and a time that came twice is refused. A skipped time is answered only if neither a later
backup nor the restorer's clock shows that the backup's clock was ahead. A backup's own time always
names it.

**Test.** The two tests in `series/choosing.rs`.

**Cost.** A restore to a time reads every manifest of the series.

**What failed.** The first fix compared the timestamps that the backups gave for the time. But an
idle system's timestamps stand still, so a later backup gives a greater one for the same commits,
and sound times were refused. Periods are compared instead.
