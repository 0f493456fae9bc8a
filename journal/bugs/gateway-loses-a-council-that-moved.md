# A gateway never found a council that had moved while it was paused

**Found by.** An independent review of healing, resizing and replacement, by a model.

**How it showed.** `resize` moved all three members meanwhile. Every statement on that gateway then
got `58000`, and `status` said that it served.

**Cause.** It learned the seats only from the council.

**Fix.** Every node also takes the seats that its supervisor has saved, which asks other nodes.

**Tests.** `a_gateway_that_was_paused_while_the_whole_council_moved_serves_again`. No test had moved
every member past a paused node.

**Cost.** On several machines, each node looks at one file's time every 2 s.
