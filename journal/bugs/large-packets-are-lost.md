# A machine that lost only large packets kept its slices

**How it showed.** With a wrong MTU on the way to one machine, a large write to it never ended, and
small ones waited behind it.

**Cause.** Heartbeats, pings and TCP's handshake are all small. So the worker looked well, and a
connection that had timed out was opened again by the same way.

**Fix.** Between machines, a full packet goes ahead of the pings on their connection, at its start
and then at most four times a second, and is sent back. If either is lost the pings are held up
behind it, so every detector finds the link silent. After a connection has timed out or been reset,
the direct way must carry such a packet before it is preferred to a proxy.

**Test.** `a_node_that_gets_only_small_packets_answers_no_ping`. The simulator has no packet sizes.

**Cost.** About 5 kB a second each way for each peer on another machine, and six times that with
jumbo frames. Such a machine now counts as cut off, so its own gateway refuses requests.
