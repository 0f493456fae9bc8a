# Heartbeats that linger, and patience counted in waits

**Problem.** A killed worker should be failed over in about a tenth of a second, yet idle workers must cost almost
nothing, and a saturated system must evict nobody.

**Options.** Frequent heartbeats buy speed with idle load. Failing over on any broken connection is fast and free, but an
idle slice has no call to break, and a broken connection proves nothing.

**Decision.** The callee holds each heartbeat for a third of a second, and the caller sends the next at once. A call is
therefore always outstanding, and fails the moment the process dies. The caller calls again, and only a refusal makes it
suspect. Silence is three waits in a row rather than a second on the clock, so a worker that was itself paused does
not wake up and accuse everybody. The council corroborates either.

A stalled disk is different: the worker answers, and says itself how long its syncs take. It is left behind after four
seconds, but only by a peer whose own syncs have taken under one, or after two seconds by a peer that is eight times as fast.

**What failed.** A worker at first remembered only its single slowest recent sync. When that one aged out, the worker
looked healthy for a moment and evicted a peer that was no slower than itself; the simulated test in which every disk takes
1.5 to 6 s caught it. It now remembers every slow sync of the last ten seconds.

**Measured**, on four idle worker processes (development profile, a busy 32-core machine), from the signal to the last
failover in the survivors' logs: 5 to 6 ms after each of three kills, and 1.56 to 1.68 s after each of three pauses, of
which 0.75 s is the council's probe. Heartbeats then lingered a quarter of a second, and an idle worker was scheduled 85
times a second for 5.4 ms of CPU. With a third of a second, and a first wait that outlasts it, that is 58 times and 4.0 ms.
