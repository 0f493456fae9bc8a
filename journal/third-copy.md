# A third worker stores the missed-change record

This entry was written when every slice had a witness, which doubled as the third worker. The
witness and the floor have since [given way to recorded positions](recorded-positions.md), and the
third copy has stayed.

**Problem.** On eight machines, one with 40% packet loss sometimes evicted its healthy peers and
went on committing alone. When it then lost power, rows were refused in 5 trials of 10. When it was
destroyed, a slice was gone for good. Better detection makes that rarer, but cannot rule it out, so
a wrong eviction had to become harmless.

The tests had missed it because they assumed it. The simulator destroyed only disks that the council
called spare, and the model excused an evicted copy from having to carry on.

## Options

Only the last was built. The others were rejected on paper.

1. **A full third copy while degraded.** Making it takes as long as a catch-up from nothing, and the
   danger is greatest in the first seconds.
2. **A snapshot on the third worker, and the entries after it.** The evicted copy's diverged tail
   then does not matter, since it installs the snapshot. But the first commit after every failover
   waits for a slice's whole memory to be encoded, sent and synced, and a kill may stall clients for
   1 s.
3. **A service of its own for the record.** It would need its own appointment, fencing and message
   for each commit, all of which the witness has.
4. **The witness keeps the entries that it already receives, and fetches their files.** The evicted
   copy deals with its own tail, by rebuilding its state machine from its checkpoint. The price is
   that a checkpoint must wait until its entries cannot be overwritten.

What decided it is that option 4 does not change the rule by which a last copy becomes current. Its
log must reach the *floor*, a position that the council records with the slice's roles, and must
include every entry that the witness knows of. The missed-change record is only a means of getting
there.

## Cost

`commit_latency DIRECTORY degraded`, at `c883f58` and now: one cluster of four with a worker
stopped, entries of 400 bytes, development profile. Three alternating runs, and the median of each
figure. The machine had a load of 70 to 90 on 32 cores, and runs of one binary differed by up to a
factor of two.

| awaited | writers | before: entries/s | p50 µs | now: entries/s | p50 µs |
| --- | --- | --- | --- | --- | --- |
| a lock | 1 | 477,266 | 0 | 654 | 429 |
| a commit | 12 | 3,802 | 1,425 | 3,871 | 1,269 |
| a commit | 192 | 26,645 | 6,021 | 26,362 | 5,628 |

A degraded commit shows no cost, as expected, since it has the same messages and syncs. A degraded
**lock** does: the survivor used to grant it alone, and now it takes a round trip and a sync.
Without that, an open transaction fails when the evicted copy takes over. Having the third worker
answer for locks from memory, as a standby does, would save the sync. That was not built.

With four processes and one killed, an `UPDATE` of 4 million rows took 1.5 s and left 281 MiB on the
three third workers. With a budget of 1 MiB, and so no third copy, it took 2.0 s, so the cost was
below the noise of those single runs. A third worker was then killed, and the next write to one of
its slices took 0.17 s. A survivor was then destroyed and the evicted worker started, and a read
took 0.17 s.

## What failed

- **One bad disk lost committed rows** (seed 2404 at the time, and about 1 in 3,000). Everything
  lost power, and the third worker came back on an old disk. Its record and its last position agreed
  with the evicted copy, which took over although the survivor was back with a good disk. The old
  rule that two disks must be old together had quietly become one, because an evicted copy is old by
  definition. The model had no old disk for the witness. It has now, and finds this in 9 steps. The
  price of the fix is that a restarted third worker is not believed while the survivor stays away.
- **Locks that were waiting at the eviction** were all granted at that moment, without the third
  worker (seed 372). We had thought the window tiny, but they pile up for the whole second of
  silence.
- **The floor rose over entries that had never been committed**, when a restarted copy began to
  serve alone. The evicted copy could then never reach it. This came up in writing the model's new
  promise.
- **Logging each entry twice**, once for the witness and once for the missed-change record, made the
  log outgrow a small budget within two seconds. One log record now serves both.
- **The third worker's consent was not enough** to fence a survivor. Relying on it saved the
  council's ping, 750 ms when the survivor is silent. But a lossy worker with a witness on its own
  machine took its slices back from healthy peers, in 10 of 400 seeds with a lossy machine. The
  council now checks as well.
- **A fixed wait of 7 s refused requests during a long takeover**, as [the fourth
  audit](fault-tests.md#the-fourth-audit) found. A longer one would break the limit of 10 s on
  refusals, so the evicted worker now reports its progress in the pings that it answers anyway.
- **A refused takeover was granted two seconds later** (seed 104421, one of 10,000). The evicted
  copy's first request was delayed, and its second was refused. It took the refusal as final, and
  replaced its state by the survivor's snapshot. The first request then made it the only current
  copy, without one of its files. The other copy repaired the file, so no answer was wrong, and only
  the rule against unexplained damage showed it. Promotions had been guarded against this from the
  start. Now a copy that has asked for the slice says so when it joins, and the survivor ends the
  epoch first. The model missed it because it has no files. Catch-up asserts the rule, and
  `a_copy_whose_takeover_was_refused_catches_up_only_in_a_later_epoch` sets it up by hand.
- **A slice stayed down although it had a good copy** (seeds 217256 and 404775). A primary never
  heard that its peer had been promoted, and went on giving the witness entries whose files the peer
  lacked. After a power cut, the peer could not complete its log from the witness, and took its own
  disk for an old one. The first repair (`0093723`) fetched those files from the old primary, and
  the second seed had given that one an old disk. So the repair is gone, and the rule for standbys
  now covers a copy whose promotion has been asked for: the witness gets no entry before that copy
  has its files.

## Evidence

- 21 scenarios in `crates/fallback/tests/simulated/third_copy`, and two on real processes.
- The model has takeovers from a survivor that may be alive, and demands that an evicted copy can
  always carry on. Each of five new rules is shown to be needed. It has no files and no budget, and
  truncation is one step.
- 5,000 ordinary seeds, and 500 with wrong evictions, passed. The latter destroyed 1,013 survivors,
  and truncated 1,674 tails. With `AcknowledgeBeforeThirdCopy` planted, 14 of 24 failed, 6 of them
  with a wrong answer.

## Left undone

Writes wait while a new third worker copies the record, which at a full budget is 1 GiB. A record
that was abandoned is not begun again until the slice has had two copies.
