# Deleting a table's oldest rows by the segment

**The problem.** Deleting the oldest month took 27 times as long as DuckDB does. The statement
scanned the keys, sent them to their slices, and looked each one up, though whole segments matched.
Its before-images counted against `undo_budget`, which two months overflowed.

**Options.**

1. *Partitions that can be dropped.* New SQL, and a choice that users would have to make in advance.
   Not built.
2. *Scans that give addresses in place of keys.* It would speed every bulk change, but a compaction
   may move rows between the scan and the write. Not built.
3. *A first step that works from zone maps alone.* Chosen. If storage can test the whole condition
   of a plain `DELETE`, each slice journals the current rows of the segments that match whole. It
   does so in one log entry, under the statement's range lock, and reads no file. The statement then
   runs as before, and finds only what is left.

The step may pass over any segment, so it has no hard cases: it leaves alone those that another
transaction has touched, or that have a row in escrow. Its entry is an ordinary write.
It is skipped for a condition that lists keys, and [no longer](bugs/old-sample-fails-a-purge.md) for
a table that seems small. Any other `DELETE` by a condition pays one more logged round.

**The budget.** `undo_budget` bounds the disk that old versions take beside new ones. A segment that
is deleted whole takes no more than it did, as with `TRUNCATE`, so it no longer counts. Its journal
entry does: about 330 bytes, or a bit a row if some rows had been deleted before. Once no snapshot
needs the segment it is history, which the budget limits as before. Segments that are newer than the
oldest snapshot [count again](bugs/reloads-outgrow-the-undo-budget.md).

**Measured** on 30 million rows, two workers of 128 MiB and four cores of a busy machine. Deleting 6
million rows took 1,525 ms and 2,153 ms of the workers' processor time. It takes 66 ms and 40 ms.

**Tests.** The simulator's clients delete in these two steps, and catch a planted bug that takes too
many segments. Storage's model test checks each row that the step takes.

**Limits.** `RETURNING`, a foreign key with an action, a join, or a condition that storage cannot
test still goes row by row. So do the segments at the edge of the range, which count against the
budget.

**An independent review** compared 360 statements with PostgreSQL, and found no difference in rows
or counts. They had nulls, NaN and -0, added columns, `UNIQUE`, foreign keys, cursors, savepoints
and the transaction's own earlier writes. A concurrent writer, a failover before the commit,
catch-up and `AS OF` were right too. It found [one
bug](bugs/restored-worker-charges-deleted-segments.md).
