# A system could not restore the large backup of an identical one

**How it showed.** Two workers of 8 MiB held and backed up 18 million rows. The restore got `53200`,
as did `restore --table`, and a `COPY` or a `CREATE TABLE AS` of as many rows. The limit was about 2
million rows for each MiB. A restore also asked for every file's size in turn before its first row,
which would take hours for a million files.

**Cause.** Three things grew with the rows of one transaction.

- Its undo journal was charged a bit for each row, although a new segment's positions are one range.
  After a compaction the bitmap really took that much, since it was put together from pieces. After
  the commit the same charge went to the history, and could cost other sessions their snapshots.
- Sorting the segments of different statements together gave each statement a bitmap of its own.
- A slice remembered the outcome of every batch, so as to log none twice.

**Fix.** A set that is one range is held and charged as one. Full segments of different uncommitted
statements are not sorted together until they commit. A slice keeps only each writer's latest batch,
and refuses a late copy of an earlier one. What is left is about 330 bytes of charge for each
segment, under half of what the segment's summary takes from a smaller budget. So a load stops only
where the committed table would not fit either. The sizes come from one listing of each folder.

The budget for summaries refuses the largest table first, so whether some tables fit depends on the
order in which they grow. A restore is free of that rule, and may pass the budget by a quarter,
since its segments have yet to be merged.

Committing a restore in pieces, into tables that are named only at the end, was the other design. It
needs a record of unnamed tables and their removal after a crash, and would not have helped `COPY`.

**Tests.** `a_load_takes_no_memory_for_each_row_before_its_commit_or_after`,
`one_batch_is_kept_for_each_writer_and_none_is_logged_twice` and
`a_full_system_of_the_smallest_workers_is_restored_into_another_like_it`.

**Cost.** A transaction of several unsorted loads leaves more sorting for after its commit.

**An independent review** found that listing the backup's folders had made a restore fail where the
store allows only reading. A file that no listing shows is now asked after by name
(`a_restore_needs_no_right_to_list_its_backup`). It also confirmed, by reading, that a writer awaits
each batch before it sends that slice the next, and that a task which is redone has a new writer.
