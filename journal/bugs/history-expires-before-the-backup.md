# History expired before the next incremental backup

**Found.** The project's own records admitted it, and an independent review of backups, by a model,
wrote a case for it.

**How it showed.** With a daily backup and the default retention of a day, the times just after each
backup were in none. If the table had been truncated, the backup did not even warn.

**Cause.** Nothing told the council that a backup needed the history. The warning was tied to a
stored table that the last backup had, and `TRUNCATE` makes a new one.

**Fix.** Each series [holds the history](../catalog-history.md) from its last backup on. Only a lack
of room cuts it. The warning now compares what the backup covers with where the last one ended, and
names the times and the tables.

**Test.** `history_and_dropped_tables_are_held_for_the_next_backup_and_no_longer`, and
`a_hold_keeps_the_horizon_and_dropped_tables_until_it_moves_or_lapses`. No earlier test let history
expire between two backups.

**Cost.** Deleted rows and dropped tables stay on disk until the next backup, within `undo_budget`.
After a series is given up, that lasts for the retention and a week.

**What a later review found.** An independent review of the operator's tools, by a model, found two
gaps. Neither gave wrong rows.

- The hold began at the timestamp of the backup's time, which beside a feed is often just above its
  snapshot. The next backup then stored whole slices again: 8 of 9 did. It now begins at the earlier
  of the two. The test is `backups_beside_a_feed_store_only_the_changes_however_far_apart_they_are`.
- The definitions of replaced tables kept their limit of 4 MiB under a hold. A view of 61 columns
  that was refreshed each minute passed that within a day, and those times could not be restored. A
  hold now allows 32 MiB. That figure is in the logged command, since members that replay an older
  log must drop the tables that were dropped then. This raised the disk format to 11. The test is
  `a_view_that_is_refreshed_very_often_leaves_no_gap`.
