# A restarted gateway's first transactions were aborted for its predecessor's silence

**How it showed.** A machine lost power and came back. In its first fraction of a second, a
transaction through its gateway got `40001`. The simulator had excused every `40001` at such a
gateway until the next fault, and met this in 7 of 300 seeds once it no longer did.

**Cause.** A worker that has found a gateway silent aborts each of its transactions that somebody
comes to wait for, until the gateway answers. That included those of its next incarnation.

**Fix.** When a later incarnation appears, the silence is measured anew.

**Test.** `the_silence_of_a_gateway_is_not_held_against_its_next_incarnation`. The simulator now
excuses only an orphan's abort, of a transaction that was open during the loss.

**Cost.** A gateway that restarts and at once falls silent again is given another 2 s.
