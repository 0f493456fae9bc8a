# A restart took longer with every minute of small writes

**Found by** an independent test of a long day, by a model.

**How it showed.** With 10,000 tables and five minutes of one-row updates, `down` and `up` took 26
s, against 1.2 s with 50 tables. A running worker spent a quarter of a core on those tables.

**Cause.** Each advance of the horizons visited every tablet, and recovery replayed them all, since
a checkpoint was due only by the log's size. The search for history to give up visited them all too.

**Fix.** Both [visit only the tablets that have something to trim](../limits-of-history.md), and a
checkpoint is also due by the work of a replay.

**Tests.** `idle_tables.rs` in the storage's tests counts the visits, and
`a_checkpoint_comes_due_by_the_work_of_a_replay_however_small_the_log` what a restart replays. No
earlier test had many tables and a restart.
