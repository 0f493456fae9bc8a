# Catch-up applies the log first, and fetches files afterwards

**Problem.** A returning copy must converge however fast the slice is written, from a current, old,
diverged or empty disk, while flushes and compactions keep replacing the files that it needs.

**Options.** In the starting design, the surviving copy pinned a list of its files, and the
returning copy spooled the live log until those files had arrived. A diverged log was truncated to
the last common position. That has three costs. The pin keeps obsolete files for as long as the
copying takes, the spool grows for as long, and truncation means undoing entries that the slice's
state machine has already applied.

**Decision.** Applying a log entry opens no file. So the returning copy first brings its state
machine up to date, which takes only the missed-change record or a snapshot of the survivor's
in-memory state. It then follows the live log as a standby does. Meanwhile it fetches whatever files
its present state names and its disk lacks. New files are shipped to it as they are made, so the set
of missing files only shrinks, and a file that a compaction drops is never copied at all.

It follows that:

- the missed-change record pins no files, and is nothing more than log that is not trimmed;
- nothing is pinned or spooled for a returning copy, apart from the live log during the first step,
  which makes writers wait once it reaches 32 MiB;
- a diverged copy is treated as an old one: it gets a state snapshot, and only the files that it
  lacks. So a checkpoint did not need to wait for its log entries to be committed ([it does
  now](third-copy.md));
- the primary does not check whether the returning copy's log is a prefix of its own. It sends
  entries, and the returning copy sees whether they continue its log.

**Cost.** A primary that is killed under load has often logged entries that its standby never got,
and then takes a snapshot where truncation would have let it replay. The snapshot is the slice's
recent rows and bookkeeping, not its segments.

**Measured**, with a stand-in state machine that only lists its files, on loopback and one disk
(development profile, a busy machine): an empty worker fetched 1.2 GB in 240 files and was serving
after 0.76 s and 0.83 s in two runs, while 48 writers appended as fast as they could. The longest
that one of them waited meanwhile was 56 ms. The files were in the senders' page cache.

## At `box`

These runs are of commit `0423641`, on 32 cores that ran nothing else, with the analysts and the
feed going. There was one run of each of [these
commands](benchmarks-before-c70c74a5.md#catch-up-and-stalls) with shorter durations. Times run from
`understudy start` until `status` calls every node serving. In every run no answer was wrong, no
client saw an error, and `understudy check` found the copies equal.

| the worker had | changes a second | copied | serving after |
| --- | --- | --- | --- |
| been down for 60 s | 48,000 | 59 MB | 2.6 s |
| the same, with the feed as fast as the system took it | 161,000 | 103 MB | 7.5 s |
| missed a batch of 21 million rows | 5,000 | not recorded | 0.3 s |
| been down for 20 s, past a `missed_change_budget` of 1 MiB | 49,000 | about 4 MB | 0.45 s |
| an empty disk | 50,000 | 199 MB | 0.44 s: 447 MB/s |
| the same, with the feed as fast as the system took it | 169,000 | 204 MB | 0.60 s: 340 MB/s |

The disk wrote 1.7 GB/s for `dd`. The senders' files were in their page cache, and a worker's share
of `box` is too small to show a steady rate. After 60 s down with the feed flat out, `status` showed
the backlog falling all the way:

| seconds | 0.8 | 2.5 | 4.3 | 6.0 | 7.1 |
| --- | --- | --- | --- | --- | --- |
| MB left | 102 | 60 | 33 | 9 | 0.3 |

**A surprise** was that replaying the missed-change record runs at 15 to 25 MB/s, so after a minute
it is slower than copying the whole worker. With more data on a worker it would not be, but a
snapshot, which copies only the files that have changed, might still win. That was not tried.

Earlier runs, on a machine that other programs had at a load of 120 to 220, took 1.4 to 7 s, and 3.7
s from an empty disk (55 MB/s).

### The stalls

The longest wait, from when a request was due, in the same runs and three more:

| fault | dashboards, in the 5 s after it | baskets, before it | baskets, in the 5 s after it |
| --- | --- | --- | --- |
| a worker is killed (three runs) | 44 to 82 ms | 0.3 to 1.5 s | 1.5, 1.7 and 8.3 s |
| a worker is paused | 70 ms | 2.5 s | 4.6 s |
| a worker is cut off | 44 ms | 1.5 s | 4.2 s |
| the council's leader is killed | 1.25 s | 0.9 s | 4.3 s |

Reads keep to the limits of 1 s and 3 s, and **baskets do not**. They were seconds late before any
fault, so the likely cause is the queue at the busiest store's [four tills](early-lock-release.md),
which this version barely kept up with: in the run with 8.3 s, whose host was also short of cores,
it grew to 36 s while the worker was down. The failover's own share was not measured at this size.
[One-row writes](fault-tests.md#after-commits-moved-to-the-council) on a small system waited 0.3 s,
1.8 s and 1.2 s.
