# `now()` stood still after the clocks were set back

**Who found it.** An independent review of the fixes to transactions, by a model.

**How it showed.** The council's clocks were ahead, and were corrected. `now()` went on giving the
time of the last commit. No release had this bug.

**Cause.** When [`now()` came to follow the council](noted-time-is-of-a-wrong-clock.md), the leader
told no time before its last commit, so that a small step back could hide none. No test made a large
one in an idle system.

**Fix.** The time waits out only a step of up to 0.1 s, as the next commit does. It follows any
larger one.

**Test.** `the_time_follows_a_council_whose_clocks_are_set_back`.

**Cost.** None.
