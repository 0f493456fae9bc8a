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
the retention. Each archived file has zone maps in memory, which [bounds their
number](limits-of-history.md).

The horizon of history is one number for the whole system, kept by the council. A worker that is
short of room asks to have [some tables cut](bugs/writer-pushes-out-all-history.md) later than that.
With one for each worker, a query could fail on its last slice after reading all the others, and
nobody could name the earliest time that works.

## From a time to a timestamp

The readings, and the use of today's privileges, [have since been replaced](time-in-timestamps.md).

Timestamps are counters, and correctness depends on no clock. Making them hybrid clocks would have
changed the oracle for the sake of one feature. Instead the leader notes its time in each log entry,
which costs no message and no sync. The council's whole state is written out every thousand entries,
so the readings must stay small. The newest 8,192 are exact, and older ones are thinned to a
thousandth of their age, which keeps a day under 128 KiB. Thinning only ever takes a time as
earlier, because the user who names the start of a bad batch must see none of it.

`TRUNCATE` and some kinds of `ALTER` give a name a new stored table. The council keeps the former
one's entry, and its workers keep its rows. The binder matches its columns to today's by id. So
privileges are checked as for any other read, and no old catalog has to be kept.

## What it costs

Two systems of four workers ran `bench day` at the same time with one seed, one with the default
retention and one with none. Each had a quarter of the `box` profile's stock and feed, so each
worker had its usual 3,100 changes a second, beside 69 dashboards a second in all and no reports.
Every answer was checked. It was a release build with `995c9a7`, on a machine with a load average
of 150 to 1,600, so the waits can only be compared with each other.

| | 8 minutes, with | without | 11 minutes, with | without |
| --- | --- | --- | --- | --- |
| `worker_memory` | 1 GiB | 1 GiB | 400 MiB | 400 MiB |
| workers' processor seconds | 425 | 418 | 689 | 679 |
| the council's | 127 | 127 | 150 | 150 |
| dashboard p50 and p99, ms | 13.0, 136 | 13.2, 157 | 19.2, 182 | 18.9, 178 |
| basket p50, ms | 45 | 44 | 90 | 86 |
| basket p99, s | 6.9 | 6.4 | 71 | 62 |
| the four workers' memory at the end, MiB | 3,091 | 2,956 | 1,039 | 972 |
| stored afterwards, plus `history_bytes`, MiB | 493 + 71 | 443 | 327 + 126 | 302 |

- **Processor.** Workers use 1.5% more. Dashboards show no difference, and baskets' median 2 to 4%.
- **Disk.** About 20 bytes for each change of the feed, counting both copies. Extrapolated, that is
  210 MiB an hour on each worker, and 5 GiB a day, against the default budget of 16 GiB. A batch
  that replaces a table adds the table's size. No run lasted an hour.
- **Memory.** In the longer run the difference was 44 to 57 MiB for seven minutes, and 58 to 67 in
  the last three. Retired commits should level off once every segment of the stock has been
  rewritten, but eleven minutes do not show that.
- **Files.** Each worker added about 1,500 an hour, which would have reached the limit of 16,384 in
  eleven hours. That had not been foreseen. Small ones are now merged twelve at a time, which a test
  checks, but which these runs predate.

A sum over five million rows of stock took 112 and 119 ms as of seven minutes before, and 82 and 29
as of now.

## How it is tested

The storage model reads as of random timestamps and compares with its versioned map. In the
simulator, two seeds in three keep history, and at the end tables are read from either copy as of
earlier commits and compared with the serial replay. The system tests cover the repairs, `ALTER`,
privileges, a failover, an empty disk, a restart and a small budget.

**What is given up.** Dropped tables and columns cannot be read. `AS OF` uses no cache of partial
aggregates. One worker with much of a table's history shortens it on all. A backup holds no history.
