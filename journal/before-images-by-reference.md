# Before-images by reference, for every change

**The problem.** The undo journal has three jobs: rollback, snapshot reads, and validating reads at
commit. It must do them both for a basket of twenty changes and for a nightly batch that changes
every stock row, while analysts scan the same tables.

**Options.**

1. *Update in place, and copy the old row into the journal; by reference only for bulk changes.*
   This was the starting design. But a segment is immutable, so the old row stays where it is anyway
   and the copy is a second one. It also means two kinds of before-image for every reader and every
   check to understand, and physical undo that has to be throttled.
2. *MVCC with two timestamps on every version, as in PostgreSQL.* It is one mechanism, but every
   scan reads the timestamps, and a bulk commit must either visit every row or leave readers to look
   transactions up.
3. *Never overwrite, and journal addresses.* A table's rows in a slice lie in *parts*: memtables and
   immutable segments. Each part keeps a *hidden set*, of the positions that the newest committed
   state does not show. A transaction's journal is two sets for each part: what it created and what
   it replaced.

We took the third, for small and bulk changes alike. The sets are Roaring bitmaps, so one row and a
million are the same type. A commit is a few set operations for each part. Rollback forgets the
sets, so there is no physical undo for a writer to meet. A fresh snapshot uses the hidden set as it
is, and an older one undoes the commits after it. Timestamps on versions, the second option, are
used only when a part is rewritten, to move history that a snapshot still needs from memory into the
file.

**The price** is that addresses move in a flush or a compaction. Such a job records where each
version went, and when it ends the journals and hidden sets are translated under the slice's lock.
Since no file says whether a version is committed, uncommitted rows are flushed and compacted like
any others; a large transaction needs no spill of its own.

**Measured** with `examples/measure.rs`: one thread, one slice of the `box` profile, no log, on a
shared 32-core machine. The median of three runs.

| work | result |
| --- | --- |
| commit a load of 2,100,000 rows | 32 µs, with 273 KB of journal |
| commit the replacement of all 416,000 stock rows | 64 µs, pinning 3.9 MB of old segments and journal |
| a basket: 10 lookups, 20 puts and the commit | 58 µs |
| the longest that finishing a job held the lock, in 62,400 baskets | 1.7 ms |
| scan two columns of 2,724,000 sale lines, none hidden | 0.11 ms, since nothing is copied |
| scan two columns of 416,000 stock rows, after Zipf updates | 1.4 ms, to gather around the hidden ones |

**Against journaling by value, and writing only the changed column.** Commit `942bd82` built both
from storage's own parts, in `examples/before_images.rs`, and `9c24dd2` removed them. They are
prototypes: one slice of 416,000 rows, one thread, real synced files, no log and no second copy. One
column is changed. Each figure is the median of seven, on a shared and busy machine.

| table, rows changed | way | ns a row | bytes written a row | journal | pinned | rollback | scan of the column |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4 columns, all | **by reference** | 165 | 9.6 | 0.25 | 9.6 | 0.05 ms | 0.16 ms |
| | by value | 224 | 12.9 | 3.3 | 0 | 77 ms | 0.16 ms |
| | changed column | 95 | 1.4 | 0.13 | 0 | 0.5 ms | 3.2 ms |
| 4 columns, a tenth | **by reference** | 312 | 11.2 | 1.4 | 9.6 | 0.03 ms | 1.2 ms |
| | by value | 543 | 15.2 | 4.0 | 0 | 14 ms | 1.3 ms |
| | changed column | 327 | 2.6 | 1.3 | 0 | 2.4 ms | 0.8 ms |
| 16 columns, all | **by reference** | 614 | 33.9 | 0.25 | 33.9 | 0.06 ms | 0.18 ms |
| | by value | 869 | 54.0 | 20.1 | 0 | 275 ms | 0.17 ms |
| | changed column | 99 | 1.4 | 0.13 | 0 | 3.7 ms | 3.2 ms |

By value is slower, and its rollback grows with the rows. We had guessed that it would also hold
more disk. It holds less, a third for narrow rows, because a pinned segment brings its key index
with it.

The changed column wins at writing: 1.7 times on `stock`, and 6 times on a wide table. We did not
keep it. Every scan of that column then pays for laying the new values over the old (our prototype
does it value by value, and could do better where all have changed), until a compaction writes the
whole rows after all. And a row would lie in two files, so that a version is no longer one address,
which is what commit, rollback, the validation of reads and catch-up all rest on. It is the thing to
build if wide tables are restated nightly.

A batch that changes few of a segment's rows journals more than a byte for each: the set costs a bit
for every row of the segment, or two bytes for each changed one, whichever is less.

**What failed.** The first compaction policy left alone any segment whose rows were all replaced,
expecting it to be dropped once no snapshot needed it. While an old snapshot is held, every flush of
a hot row is such a segment, so none of them would ever have been merged. They are merged now; the
test that holds a snapshot over 3,000 commits ends with four segments.

The model test passed 1,200 random histories of 600 steps. To see whether that meant anything we
broke the code in five ways, such as dropping uncommitted rows in a job and losing one commit that
arrived during it. Each was caught within the 40 histories that run by default.
