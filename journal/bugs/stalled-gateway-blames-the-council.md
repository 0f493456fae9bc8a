# A gateway whose connections all stall says that the council is down

This bug is open.

**How it showed.** In seed 10008900099 of `1c2422f7`, a gateway's machine began to lose 44% of its
outgoing packets. Under 6 s later its clients were refused for want of two of the council's three
members, which were well.

**Cause.** The gateway had heard no other machine in that time, so it had no late answer from which
to learn that its own network was at fault. Before it takes a slice for down, such a gateway checks
a second time. Before it takes the council for down, it does not.

**A failed attempt.** Making `outage` ask `Host::may_refuse` mends the scenario below. In the seed
it only put the refusal off by 1.5 s, because the stall outlasted the second check too. It also
delays the refusals of a real outage, so it was left out.

**Test.** `a_gateway_whose_connections_all_stall_for_a_while_does_not_blame_the_council`, which is
expected to fail.
