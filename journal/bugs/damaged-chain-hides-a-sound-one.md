# A damaged chain hid a sound one

**Found by** an independent review of backups, by a model.

**How it showed.** A file of the first chain was lost. A new chain covered the same times, and their
restore still failed with that file's name.

**Cause.** One backup was chosen for a time, and no other was tried. The tests restored only the
last backup of a new chain.

**Fix.** Each backup that covers the time is tried in turn. Damage gives a warning, and what was
loaded from that backup is discarded.

**Test.** `a_new_chain_gives_the_times_that_a_damaged_one_cannot`.

**Cost.** None unless there is damage.
