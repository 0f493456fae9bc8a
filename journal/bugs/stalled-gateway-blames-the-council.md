# A gateway whose connections all stalled said that the council was down

**How it showed.** In seed 10008900099 of `1c2422f7`, a gateway's machine began to lose 44% of its
outgoing packets. Under 6 s later its clients were refused for want of two of the council's three
members, which were well.

**Cause.** No other machine had answered the gateway's pings in that time, so it had no late answer
from which to learn that its own network was at fault. Before it takes a slice for down, such a
gateway checks a second time. Before it took the council for down, it did not. Nor did it stop
refusing once it had come to doubt its network.

**Fix.** A node that doubts its own network does not take the council for down. One that hears no
other machine does so only 8 s after the council last answered it, by whatever route. A real outage
began after that answer, so its refusals still come in time.

**A failed attempt.** Making `outage` ask `Host::may_refuse`, as for a slice, mends the scenario
below. In the seed it only put the refusal off by 1.5 s, because the stall outlasted the second
check too. Its wait also begins with the first check, so it could put a real refusal off to 10 s.

**Tests.** `a_gateway_whose_connections_all_stall_for_a_while_does_not_blame_the_council`, and for
the other side `a_gateway_that_hears_no_other_machine_still_refuses_in_time`. With this fix alone on
`70c0e8d4` the seed meets the same stall, and passes.

**Cost.** If every other machine falls silent, a request that needs the council is refused up to 8 s
into the outage, where it could be refused after 4. One that waits for a lock on its own machine
can be granted it when the holder is refused, and then waits 2 s more for a second worker. That took
10.1 s in a scenario, where it had taken under 8. A shorter wait would refuse the seed's clients.

**Limit.** A gateway that hears nothing at all for 7 or 8 s refuses its clients, whatever the cause.
It cannot tell that from the loss of the other machines, for which a refusal is due within 10 s.
