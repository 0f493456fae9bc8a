# The search for a deadlock kept asking a silent gateway, and a small write took over 3 s

**How it showed.** With the council's leader and a gateway cut off together, one transaction in the
simulated scenario took 3.2 s. A change elsewhere had only shifted the timing.

**Cause.** Each step of a search waited 250 ms for the silent gateway. The waiter does not ask for
its lock during a search, so it went on waiting after the lock had been freed.

**Fix.** A gateway that has answered no ping for 1 s is not asked.

**Test.** `the_leader_and_a_gateway_are_cut_off_together`, unchanged. Over 25 seeds the longest wait
is now 2.83 s.

**Cost.** A gateway pings another while its transactions wait for that one's.
