# One refused connection was taken for a gateway's death

**How it showed.** A firewall reset one worker's calls to a gateway, and that gateway's open
transactions got `40001`. If it reset the calls between a gateway and the council for a few seconds,
they got `72000`.

**Cause.** The worker and the leader each believed a refusal at once, although they asked others
about a silence.

**Fix.** A connection that another machine refuses is tried through proxies. If the refusal stands,
a worker asks the gateway through its peers and the members, and the leader through the members and
workers on up to four machines. The gateway is dead only if none gets an answer, and either another
machine or most members were refused too. A fill's question to another gateway goes through the
members likewise.

**Test.** `a_worker_whose_calls_to_a_live_gateway_are_refused_aborts_nothing`,
`a_gateway_that_refuses_only_the_council_keeps_its_snapshots` and
`a_node_that_refuses_only_this_machine_is_called_through_another`.

**Cost.** A death is known a few round trips later, or up to 0.2 s for each of the two steps if a
node that is asked is silent. Each node that keeps calling a dead one on another machine asks three
proxies about it once a second.

**A gateway that refuses every other node** was at first still taken for dead. A death also closes
the gateway's own connections, so a node that still has one now takes it only for silent. The tests
are `a_gateway_that_can_call_everybody_but_refuses_all_calls_keeps_its_transactions` and
`a_node_is_known_to_be_calling_until_its_connections_close`. Workers could instead have waited until
the council missed the gateway's reports. That was not built, since every real death would hold its
locks 1.5 s longer.

**What is left.** Like any silent gateway, it loses the transactions that others have waited 2 s
for. It cannot say whether it still knows them, nor answer a search for deadlocks.

Workers could spare it for as long as the council hears from it. That was not built, since a
deadlock through its transactions would then last for ever, where it now costs a retry. A fix needs
calls that travel back over the gateway's own connections.
