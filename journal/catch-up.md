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
