# On a slow network, a deadlock between two gateways was never broken

**Found by** a model, which looked for other fixed timeouts after [the
council's](slow-council-commits-nothing.md).

**How it showed.** With 0.15 s between two gateways, both transactions waited for ever.

**Cause.** The search left out a gateway that had not answered in 250 ms, as one that had failed.

**Fix.** Gateways time the pings by which they watch each other, and the search has an allowance for
that link.

**Test.** `a_deadlock_between_two_gateways_is_broken_on_a_slow_network`.

**Cost.** None on a quick network. On a slow one, the first deadlock lasts three more pings.
