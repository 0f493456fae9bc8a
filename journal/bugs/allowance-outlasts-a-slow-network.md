# A failover was late just after a slow network had healed

**Found by** a model's test of the fix for [slow networks](../slow-networks.md), which had caused
it.

**How it showed.** A worker that was paused within a second of the healing delayed a write by up to
3.5 s, where 3 s is promised.

**Cause.** Each wait took its allowance when it began. And the allowance ended only after three more
heartbeats, which linger for up to 0.75 s each. The one test of this waited 2 s before its fault.

**Fix.** A wait reads the allowance again every 0.1 s. A slow link that answers eight times sooner
than usual is measured again at once, and its heartbeats never linger as an idle worker's do. A
worker that calls only one other machine has no link left to measure if that falls silent, so it
pings other nodes.

Dropping the allowance at the first quick answer was not built. Where delays vary, it would come and
go by chance.

**Tests.** `a_worker_that_is_paused_as_a_slow_network_heals_holds_up_no_write_for_three_seconds` and
`nor_does_one_whose_peers_call_no_other_machine`. Three tries with real processes under load did not
show the bug.

**Cost.** A few more heartbeats on a slow network.

**Limit.** In a system of two machines, nothing can show the healing if all of one machine falls
silent at that moment. The allowance then lasts for up to 4 s.
