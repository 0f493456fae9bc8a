# A machine was quarantined after it had stopped losing packets

**Found by** the simulator.

**How it showed.** Two of the first 40 lossy seeds counted a healthy copy as evicted. None of the
next 300 did, so the rate was 2 in 654 rounds.

**Cause.** Both evictions came just after one lossy machine had recovered, and just before the next
began to lose packets, to whose round they were counted. In one, the leader's measurement ended 2 s
after the loss, and it quarantined the machine although one of its links was steady again.

**Fix.** The leader quarantines a machine only if none of the tested links is steady at the end.

**Test.** Only `a_lossy_machine_costs_no_row_and_no_request`. No scenario forces that order.

**Cost.** A quarantine comes later by one more measurement, which ends at each link's first stall.

**Still open.** In the other seed a worker stayed silent to its peer for 1.2 s after the loss had
ended, probably over a stalled connection, and was evicted.

At `5ecab4d9`, none of the first 100 lossy seeds evicted a healthy copy, so there was no run to
trace. Nothing was changed: silence over a stalled connection looks like any other, and waiting it
out would break the limit of 3 s.
`a_peer_may_be_destroyed_as_soon_as_a_worker_that_lost_packets_is_serving` looks for the harm that
it might do. None of its 40 runs loses a row or a request. It sets no limit on waits.
