# A paused node held up for ever the connections that passed through it

**How it showed.** For some seconds after a partition had healed, pausing a node on a third machine
stopped a gateway's reads of a healthy worker.

**Cause.** A paused proxy's kernel goes on acknowledging, so TCP never timed out. Heartbeats had a
connection of their own, so the worker looked well and no other route was tried.

**Fix.** While calls wait on a proxied connection, the caller pings the proxy, and ends the
connection if that is silent for 0.6 s. Asking the far end instead was rejected, since its answer
queues behind its work, and a busy worker would lose its queries.

**Test.** `a_call_does_not_wait_for_a_proxy_that_has_stopped`. The simulator has no proxies.

**Cost.** Up to five pings a second for each proxied connection that is in use.
