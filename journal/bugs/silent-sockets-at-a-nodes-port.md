# A stranger could kill a node with silent sockets at its port

**How it showed.** Sockets that never greeted used up a member's file descriptors. Its next new file
failed, and it halted.

**Cause.** The ports for SQL and the console bounded such connections, and the nodes' ports did not.

**Fix.** They use the same pools: one for sockets that have sent nothing, and one for those that
have yet to greet. Each may have an eighth of the limit on open files. When one is full, the oldest
connection of the address that has most is closed.

**Test.** `strangers_at_a_nodes_port_get_few_of_its_file_descriptors`.

**Cost.** If more real nodes than that connect at the same moment, some have to connect again.
