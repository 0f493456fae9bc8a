# Anybody on the machine could read the logs

**How it showed.** A failed statement is logged with its literals, and the logs had mode 644 in a
directory of 755.

**Cause.** Their modes were left to the umask. So were those of the topology, the lock files, a
backup's folders, which show the tables' names, and the credentials' directory. A node's directory
was closed only if the node had made it. No test looked at a log's mode.

**Fix.** All are made for their owner alone, and a node that starts closes those of its own that
everybody can use. A umask for the whole process was rejected, since exports are for other programs.
The system's directory is closed only if `up` makes it, since it may be shared.

**Test.** `other_users_can_read_nothing_but_exports`.

**Cost.** A collector of logs that runs as another user needs a group.
