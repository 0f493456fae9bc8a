# A refresh's late proposal could miss a writer that the council had forgotten

**Found by** a model that read the code of commits.

**How it showed.** Only in the council's state machine. A writer uses a view, the horizon passes
that commit, and then the proposal of an older refresh arrives. It was accepted, although [it may
make a cycle](refresh-and-writer-make-a-cycle.md) with that writer. In a running system its gateway
would have to stall between its last timestamp and the proposal, until the council gave up its
snapshots: for an hour, or for 30 s or less if room is short. That was not tried.

**Cause.** The council forgot the uses behind its horizon, and left it to the gateway to refuse such
a refresh. The gateway compared with the horizon that it had last heard of.

**Fix.** The council keeps the latest of the forgotten uses, in the timestamp that already stands
for those that do not fit. It then has the refresh validate its sources, and the gateway's own test
is gone. Old entries must replay as they were decided, so this is a new command, in format 12. A
test by the leader before logging was rejected, since the horizon can move between the two.

**Test.** `a_late_proposal_does_not_replace_a_copy_whose_use_the_horizon_has_passed`. The simulator
never has a gateway's snapshots given up with such a proposal in flight, so there is no planted bug.

**Cost.** None, unless the horizon has passed the refresh.
