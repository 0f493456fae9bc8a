# How are yesterday's rows kept, without slowing today's?

**The problem.** After a bad batch has committed, the only remedy was to restore a backup into
another system. The undo journals hold before-images, but only until the oldest snapshot has passed
them, which takes seconds. `FOR SYSTEM_TIME AS OF` needs them for hours. History is on by default,
so whatever it costs is paid by every dashboard and by the feed.

## Where old versions lie

1. **Hold the horizon back**, as a snapshot that is never released would. It needs no new code in
   storage. But each part's history then stays in memory, at 160 bytes for each version, and the
   feed's 50,000 changes a second would take 29 GB an hour in each of two copies. Old versions would
   also stay among the current ones, where every scan and every search for a key meets them.
2. **Checkpoints**: keep a slice's list of files every few minutes. That is simple, but reaches only
   those moments, and keeps a whole segment for every compaction of it.
3. **Keep the parts that rewrites replace**, with their histories. It reaches every moment, but
   again stores each unchanged row once for every compaction.
4. **A second horizon, and an archive.** Parts are flushed and compacted by the first horizon, as
   before. A rewrite puts the versions that it would have dropped into segments of their own, with
   the timestamps of their creation and replacement. Only `AS OF` opens those.

Only the fourth was built; the others were rejected by the arithmetic above. It stores each old
version once. A segment that a batch has replaced entirely moves to the archive without a copy.

Until a part is rewritten, its old commits are in memory at 16 bytes for each version. A part is
rewritten when a quarter of it is garbage, so that memory is bounded by the table's size and not by
the retention. Each archived file has zone maps in memory, so a worker keeps at most 16,384 of them.

The horizon of history is one number for the whole system, kept by the council. A worker that is
short of room asks to have it moved. With one for each worker, a query could fail on its last slice
after reading all the others, and nobody could name the earliest time that works.

## From a time to a timestamp

Timestamps are counters, and correctness depends on no clock. Making them hybrid clocks would have
changed the oracle for the sake of one feature. Instead the leader notes its time in each log entry,
which costs no message and no sync. The council's whole state is written out every thousand entries,
so the readings must stay small. The newest 8,192 are exact, and older ones are thinned to a
thousandth of their age, which keeps a day under 128 KiB. Thinning only ever takes a time as
earlier, because the user who names the start of a bad batch must see none of it.

`TRUNCATE` and some kinds of `ALTER` give a name a new stored table. The council keeps the former
one's entry, and its workers keep its rows. The binder matches its columns to today's by id. So
privileges are checked as for any other read, and no old catalog has to be kept.

## How it is tested

The storage model reads as of random timestamps and compares with its versioned map. In the
simulator, two seeds in three keep history, and at the end tables are read from either copy as of
earlier commits and compared with the serial replay. The system tests cover the repairs, `ALTER`,
privileges, a failover, an empty disk, a restart and a small budget.

**What is given up.** Dropped tables and columns cannot be read. `AS OF` uses no cache of partial
aggregates. One worker with much history shortens it for all, so a user who may write can push
everybody's history out. A backup holds no history.
