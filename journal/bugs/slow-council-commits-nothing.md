# A slow network, or slow disks under the council, stopped every write

**Found by** an independent review of the record of requests under faults, by a model.

**How it showed.** With no node down, writes got `40003` or `58000` after two minutes if messages
between members took 0.4 s, or their syncs 3.5 s. With syncs of 1.5 s a dead leader was not
replaced.

**Causes.** The leader's lease was shorter than two round trips. A member gave up a question after 3
s, a client after 4, and the leader a follower's answer after 3, and each then began again. An
election stopped each side for two syncs, in which its timeouts ran out. A restarted member could
not recover if round trips took over a second.

**Fix.** Timeouts [allow for the network](../slow-networks.md), and a node that answers pings is
waited for. That page has the attempts that failed.

**Tests.** `a_slow_network_keeps_its_leader`,
`on_a_slow_network_members_recover_and_leaders_are_replaced`,
`very_slow_disks_commit_and_replace_a_dead_leader` and
`a_network_that_was_slow_does_not_slow_a_later_failover`. The earlier tests stopped at delays of 0.1
s and syncs of 1.2 s.

**Cost.** Each member calls each other one four times a second. On a slow network a failover takes
some round trips longer.
