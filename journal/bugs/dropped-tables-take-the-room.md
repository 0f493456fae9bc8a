# Dropped tables took the room of other history, and freed no disk

**Found by** an independent review of the fixes of backups, by a model. It was never released.

**How it showed.** In a system with a series of backups, a job that made and dropped scratch tables
cut the history of a live table. `DROP TABLE` also freed nothing on a disk that was short of room.

**Cause.** A dropped table is [kept for the next backup](../catalog-history.md), and was treated as
any other history. Each had an account of its own, so many small ones outlasted one large table's
history. And history is given up for a single disk only after ten minutes, and only if that makes
room. No test had both a series and a shortage.

**Fix.** Dropped tables have only what the other history leaves. A worker whose disk is short gives
them all up at once, even if it has been left behind.

**Tests.** `dropped_tables_give_way_to_the_history_of_the_others` and
`dropping_a_table_frees_disks_that_are_short_of_room`.

**Cost.** With a full budget, or one full disk, the changes to a table between its last backup and
its `DROP` are in no backup. The next backup warns of that.
