# A worker that was cut off told a client that the council was down

**Found by** a sweep of the simulator's seeds, at `a2acb8a7`.

**How it showed.** In seed 41029677, a commit got `58000` for a council without a majority, although
its gateway could reach all three members.

**Cause.** Its read was waiting for another commit's decision, on a worker that could hear no
member. Such a wait ends when the council is down, so the worker answered with that error, and the
gateway passed it on. The slow network had only kept the read there until the partition began.

**Fix.** A node that can reach the council takes that answer for a lost one. It asks again, and asks
the other copy too. If the council is down for it as well, the error stands.

**Test.** `workers_that_are_cut_off_from_the_council_fail_no_reader_that_is_not`, with the planted
`RelayCouncilOutage`. The earlier test stopped the council for everybody.

**Cost.** If both copies stay cut off and the writer cannot reach them, the read now waits for up to
two minutes, as at any slice that answers and does not serve.
