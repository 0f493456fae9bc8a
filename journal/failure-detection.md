# Failure detection: long-polled heartbeats, and whom to evict

**Problem.** A killed worker should be failed over in about a tenth of a second, yet idle workers
must cost almost nothing, and a saturated system must evict nobody.

**Options.** Frequent heartbeats buy speed with idle load. Failing over on any broken connection is
fast and free, but an idle slice has no call to break, and a broken connection proves nothing.

**Decision.** Heartbeats are long polls: the callee holds each for a third of a second, and the
caller sends the next at once. A call is therefore always outstanding, and fails the moment the
process dies. The caller then calls again, and suspects its peer only if the connection is refused.
A silent peer is suspected after three timeouts in a row, and not after a second on the clock, so
that a worker that was itself paused does not wake up and report everybody. The council confirms
either kind of suspicion before it evicts anybody. ([Its rules for that](#a-lossy-machine) have
since been replaced.)

A stalled disk is different: the worker answers, and says itself how long its syncs take. It is
evicted after four seconds, but only by a peer whose own syncs have taken under one, or after two
seconds by a peer that is eight times as fast.

**What failed.** A worker at first remembered only its single slowest recent sync. When that one
aged out, the worker looked healthy for a moment and evicted a peer that was no slower than itself;
the simulated test in which every disk takes 1.5 to 6 s caught it. It now remembers every slow sync
of the last ten seconds.

**Measured**, on four idle worker processes (development profile, a busy 32-core machine), from the
signal to the last failover in the survivors' logs: 5 to 6 ms after each of three kills, and 1.56 to
1.68 s after each of three pauses, of which 0.75 s is the council's probe. Heartbeats were then held
for a quarter of a second, and an idle worker was scheduled 85 times a second for 5.4 ms of CPU.
With a third of a second, and a first timeout that is longer than that, that is 58 times and 4.0 ms.

## A saturated system did evict

**Problem.** The first long run under overload failed: 8 workers and the bench on three cores that
other programs wanted too, with 500 analysts who never pause and a feed of 200,000 changes a second.
Slices failed over 119 times in 30 minutes, and since two peers were sometimes out at once, clients
saw 226 refusals. No answer was wrong.

**Cause.** The guesses were a lock held by a thread of low priority, and a file operation on the
protocol thread. Sampling that thread in `/proc`, with 18 busy loops added on the same cores, showed
neither. It was runnable all the time, and got 1% of a core. One turn through its ready tasks, 30 to
50 ms of work, took 3 to 6 s, and heartbeats waited their turn with the rest.

| | slices failed over in about a minute of those busy loops |
| --- | --- |
| heartbeats on the protocol thread | 17 |
| on a thread of their own, with a peer evicted if its tasks run far later than one's own | at least 7 |
| the same, but only if its tasks have done nothing at all for 4 s | 2 |

A longer timeout was not tried, since it would add to every real failure. The second row failed
because starvation is uneven: a worker with little to do is run promptly, and so it took itself for
healthy and its busy peer for hung. Delay cannot tell a busy worker from a hung one, but progress
can.

**Cost.** One more thread in each worker. A worker whose protocol thread hangs in a running process
is now evicted more slowly: with that thread stopped by a debugger, the longest write took 5.1 s.
The two failovers that remain were for silence, with the whole system on about a seventh of its
three cores. Their cause was not found.

**The long run again**, without the busy loops: no failover in 30 minutes, at 112 queries and 9,847
changes a second, with a backlog of 9.6 million transactions at the end.

    taskset -c 0-2 understudy bench stampede --duration 30m --analysts 500 --changes-per-second
    200000 --feeders 64 --patience 1h

## Slow is not down

**Problem.** That run's clients saw 151 refusals with `58000` although no worker was down, and 185
aborts with `40001`, some for a gateway that was only slow. All succeeded when retried. And two runs
at `box`, on a machine that other programs had at a load of 120 to 220 on 32 cores, had 40 and 48
needless failovers. The second run's were all for silence, so even the heartbeats' thread can go
without the processor, or wait on something, for 1.75 s. That run did not recover: queries piled up,
and after 200 s in which almost none finished it was stopped.

**Cause.** Heartbeats protected a busy worker from the council, but three other timers still mistook
a slow node for a dead one. A request gave up after 8 s. A query gave up a worker whose protocol
thread was a second late. And a worker dropped *all* the tasks of a gateway that was 3 s late, which
started them all again. The busier the system, the more work it made for itself.

**Decision.** Any caller that is kept waiting asks [one shared liveness
monitor](../crates/host/src/liveness.rs), which pings from one node's heartbeat thread to the
other's. The caller gives up only when that monitor or the council says that the node is down. Since
that evidence is more reliable, it can be acted on sooner: with two workers down, requests are now
refused after 4 s, not 8. Longer timers were not tried, because the refusal is promised within 10 s.

One minute of `stampede`, with a feed of 200,000 changes a second and six busy loops on each core,
on a shared machine:

| | cores, workers, analysts | `58000` | `40001` | times that a query gave up a worker |
| --- | --- | --- | --- | --- |
| requests and orphan checks use the monitor; a query also gives up after 0.5 s without a heartbeat | 3, 8, 500 | 0 | 6 | 590 |
| | 6, 16, 1,500 | 0 | 0 | 22,434 |
| queries wait for the council or for 2 s; workers keep a late gateway's tasks | 3, 8, 500 | 0 | 11 | 0 |
| | 6, 16, 1,500 | 0 | 4 | 2 |

No slice failed over in any of them, though the larger system replaced four witnesses in each run.
The guess that half a second without a heartbeat is enough proof was wrong, or at least not the
whole cause. The last two changes were made together, so their shares are not known.

**The long run, a third time**, with the same command on three cores that builds wanted too: no
failover in 30 minutes, no `58000`, and one `40001` in 10.2 million requests.

**What was still wrong.** Those `40001`s were all for `CREATE TABLE AS`. Every new snapshot waited
for a prepared change to the catalog, so the council aborted one after 4 s even if its gateway was
alive. ([Catalog changes are no longer prepared.](committing-ddl.md)) The collapse at `box` was not
reproduced at that size, so that these timers caused it is an inference.

## A lossy machine

**Problem.** A machine that lost 40% of its packets was sometimes believed when it and its peers
reported each other as unreachable. It evicted healthy peers and was left with the only current
copies. When it then died, rows were refused or gone. No test had met this, because the simulator's
losses were whole messages, spread evenly over all links, and it knew nothing of machines.

**Making it happen.** The simulator now has machines, and connections that feel loss as TCP does: a
stall of 200 ms that doubles with each further loss, a break after 2 s, and a new handshake. On the
old code the first six such seeds had four failures. Reading their logs and the code gave the
causes:

- The council's leader judged each side by one ping, and a lossy machine answers most pings at once.
- A ping whose connection broke counted as proof of death, and a lossy leader's connections break
  often.
- A follower whose log made no progress for 4 s was evicted with no check at all.
- An evicted worker caught up within half a second, so the same unreliable decision was made again
  and again.
- A gateway on the lossy machine found healthy workers silent for 4 s, and refused their rows.

**Options.** Only the last was built, so the others have no figures.

1. Count disputes (pairs of workers that suspect each other) by machine, and remember them for
   longer. That is needed, but the first dispute is one machine against one, and it is the one that
   does the harm.
2. Read the kernel's count of retransmissions. That tells loss from a busy processor for certain,
   but it sees no other kind of bad link, and the simulator could only pretend to have it.
3. Have workers report late heartbeats. It would find the machine a second or two sooner, at the
   price of a second way into the council. Suspicions are reported often enough to start a
   measurement.
4. Have the leader measure a run of round trips to each side, and to its fellow members as a
   control. Then quarantine the machine, with a probation that doubles.

[The design note](../docs/design/council.md#the-failure-detector) has the rules.

**Measured**, on the 400 seeds from 10,000,000,000, which have one to three rounds each. A run that
cannot recover ends early, so the old code has fewer rounds.

| | rounds | rounds that evicted a healthy copy | `58000` | seeds that lost a slice for good | seeds that failed | share of the loss in which the machine held a current copy |
| --- | --- | --- | --- | --- | --- | --- |
| `c883f58`, with the new simulator | 749 | 362 (1,012 copies) | 9,038 | 87 | 238 | 80% |
| this design alone, nearly final | 838 | 2 (3 copies) | 11 | 0 | 1 | 33% |
| merged with the takeover by an evicted copy | 781 | 12 (13 copies) | 245 | 4 | 10 | 34% |
| and with that takeover put to the council | 825 | 0 | 0 | 0 | 0 | 33% |
| the same, on the next 500 seeds | 999 | 0 | 0 | 0 | 0 | 32% |

"Lost a slice" counts the runs that never fully recovered. The losses last 2 to 20 s, so the last
column is mostly the three or four seconds that quarantine takes.
[On real machines](fault-tests.md#a-lossy-machine-that-then-dies) it took about as long.

**What failed.**

- The test for loss first gave up at a stall of 4 s. At 45% in both directions most tests then
  gave up, and the worst machines were the last to be quarantined.
- A gateway first doubted its own network for 5 s after a late answer. With half of all packets lost
  it can go longer than that without one, and so it refused rows. The doubt now lasts 30 s, unless a
  steady link ends it, which on a sound network takes milliseconds.
- A lossy worker's report was believed after 4 s whatever the leader had seen, once in the second
  after it had been quarantined. It now needs 9 s, and the quarantine is looked up after the
  measurement.
- A healthy leader gave up its leadership because of a measurement that was ten seconds old. It now
  measures again first.
- In the table's third row, a lossy primary appointed a witness on its own machine, was rightly
  evicted, and took the slice back with that witness's consent. The simulator had not told its
  workers their machines, which made that choice likely, but a takeover should never have bypassed
  the council.
- Two failures were the simulator's own. Its stand-in for a query gave up after a fixed time, where
  the real engine waits while a copy is not known to be down; it now does the same. And the one
  failure in the second row was a round that began while the last one's retransmissions were still
  getting a worker evicted, which makes two failed machines. A round now waits for them. The first
  row was measured again with both changes.

**What is still wrong.** The limits on stalls do not hold during the seconds before quarantine. The
clients of the lossy machine's gateway stay slow, and hold their locks for as long. Loss is found
only on links to the leader: loss between two other machines is left to the count of disputes and to
the rule against flapping. A new leader forgets how long each probation was. A lossy primary can
still replace a healthy witness without anybody checking.

## A full disk

**Problem.** One full disk gave `53100` for every write to its slices, although their other copies
had room.

**Decision.** A worker says in its heartbeats how much room it has, and a peer with twice the
reserve has a full one evicted, as it would one that is being drained. A write that a disk refuses
waits for that failover and is sent again. This is done in one place, on the error, so it covers a
disk that fills in the middle of a write as well as one that was known to be full.

The peer measures its own disk at the moment of deciding. Workers often share a disk, and with an
older measurement each would take the other for the fuller. Twice the reserve is also where bulk
writes are refused, so a statement that is filling a disk fails before any failover, and a worker
that returns can take every kind of write.

**What failed.** The simulator twice got `53100` from a disk that was full for less than the time
that the refusal took to arrive (seeds 427 and 12,579). A write is now also sent again if the disk
was full within the last 2 s. And with every disk full, a worker whose log happened to have a spare
file evicted a peer whose log had none, for being slow. A worker whose own disk is full now reports
nobody.

**Limit.** A disk that something else has filled to between one and two reserves refuses bulk writes
and is not failed over, since nothing tells it from one that the statement itself is filling.
