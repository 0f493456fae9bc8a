# The first call to a node that had moved went to its old address

**Found by.** Reading, by a model, to explain why `restart` [gave
up](../checks-of-the-promises.md#at-00ac1627) just after the worker that it awaited had been healed.

**How it showed.** A poll that had just learned of a move took the worker to be down. That this was
the cause in that run is inferred, and the run was not repeated.

**Cause.** A change of address ends a connection from that connection's own task. A call that was
made before the task ran still used it, and failed when it ended.

**Fix.** A call passes over a connection whose node has another address now.

**Tests.** `the_first_call_after_a_move_goes_to_the_new_address`. Nodes repeat a call that fails, so
only a command's single poll could show it.

**Cost.** Each call reads one counter. Once the addresses have changed, it also hashes one.
