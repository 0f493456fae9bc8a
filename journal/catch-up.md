# Catch-up applies the log first, and fetches files afterwards

**Problem.** A returning copy must converge however fast the slice is written, from a current, old, diverged or empty
disk, while flushes and compactions keep replacing the files that it needs.

**Options.** The starting design pinned a manifest on the survivor and spooled the live log on the returner until the
files had arrived, and truncated a diverged log to the common position. The pin holds dead files for as long as the copy
takes, the spool grows with it, and truncation means undoing entries that a machine has already applied.

**Decision.** Applying an entry opens no file. So the returner first brings its machine up to date, which takes only the
missed-change record or a snapshot of what is in memory, and then follows the live log like a standby. Meanwhile it fetches
whatever its present state names and its disk lacks. New files are shipped to it as they are made, so that set only
shrinks, and a file that a compaction drops is never copied at all.

It follows that:

- the missed-change record pins no files, and is nothing more than log that is not trimmed;
- nothing is pinned or spooled for a returner, apart from the live log during the first step, which holds writers back at
  32 MiB;
- a diverged copy is treated as an old one: a snapshot, and only the files that it lacks. So a checkpoint need not wait
  for its entries to count;
- the primary does not check whether the returner's log is a prefix of its own. It sends entries, and they follow on or
  they do not.

**Cost.** A primary that is killed under load has often logged entries that its standby never got, and then takes a
snapshot where truncation would have let it replay. The snapshot is the slice's recent rows and bookkeeping, not its
segments.

**Measured**, with a machine that only lists its files, on loopback and one disk (development profile, a busy machine):
an empty worker fetched 1.2 GB in 240 files and was serving after 0.76 s and 0.83 s in two runs, while 48 writers appended as
fast as they could. The longest that one of them waited meanwhile was 56 ms. The files were in the senders' page cache.

## At `box`

Each is one run with the feed and the analysts going. Only the first had a machine to itself, and a slow one; the others shared
32 cores with a load of 120 to 220, so they are upper bounds. Times run from `understudy start` until `status` calls every node
serving. In the first three no answer was wrong, and `understudy check` found the copies equal. The commands are in
[the benchmarks](../docs/benchmarks.md#catch-up-and-stalls).

| the worker had | copied | serving after |
| --- | --- | --- |
| been down for 60 s | 41 MB | 2.2 s |
| missed the first 40 s of the night's batch, which took 82 s | 66 MB | 1.4 s |
| an empty disk, with the feed running as fast as it could | 197 MB | 3.7 s |
| been down for 60 s, with a `missed_change_budget` of 1 MiB | not recorded | about 7 s; the run later [collapsed](failure-detection.md), and was not checked |

From the empty disk, `status` reported:

| seconds | 1.4 | 1.6 | 1.9 | 2.4 | 2.9 |
| --- | --- | --- | --- | --- | --- |
| MB copied | 7 | 56 | 85 | 148 | 197 |
| MB left | 61 | 108 | 81 | 49 | 0.2 |
| seconds left, by its estimate | | | 0.9 | 0.4 | 0.0 |

That is 127 MB/s while it copied, and 55 MB/s over the whole return. A worker's share of `box` is too small to show a steady rate. What
is left rises at first, because each slice learns its backlog only when it joins; no estimate is given until all have.
