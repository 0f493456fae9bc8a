# One time gave other rows when it was asked about again

**How it showed.** After 12,500 more commits, `AS OF` a time lacked commits that had been
acknowledged before it. A time of just now, or a second ahead, could gain commits. On a gateway
whose clock was up to 50 ms behind, `AS OF now()` could lack the latest.

**Cause.** The council thinned its readings of the clock, and took the one before. It answered for a
time while entries before it could still come. A gateway kept its own clock within a tolerance.

**Fix.** [Timestamps carry the clock](../time-in-timestamps.md), and a time is answered only once
the log has passed it. A gateway keeps its own clock only if the council's answer shows no
difference.

**Test.** `a_busy_hour_stays_small_and_exact`, `a_time_that_is_just_ahead_is_waited_for` and
`catches_answering_for_a_time_before_it_is_final`. The old test allowed the error, as the manual
did, and the simulator read the past only by timestamps.
