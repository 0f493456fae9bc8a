# A last copy behind a partition held up a small write for more than 3 s

**How it showed.** `any_two_machines_lose_touch` saw a wait of 3.08 s, once a change to the council
had turned its seeds into other runs.

**Cause.** Each request to a slice's only copy waited 20 ms for a direct answer before it went
through a peer, even when the copy had long been silent. Those waits added up along the queues for
a few rows' locks, on top of the 1.4 s that the eviction took.

**Fix.** A request to a last copy that is known to be silent tries the other routes at once.

**Test.** `any_two_machines_lose_touch`, unchanged. That run now waits 2.7 s. The longest of 120
runs is 2.85 s, so the slack is still small.

**Cost.** While a slice has one copy, the nodes that send it requests ping it four times a second.
