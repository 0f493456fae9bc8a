# Draining, restarting and replacing

**Draining.** A kill already fails no request, so the simplest drain is to look at `status` and then
kill. That has a gap: between the look and the kill a peer may die, or a second operator may do the
same to it, and then rows are refused. So a drained worker says in its heartbeats that it is
leaving, and stops only when the council no longer lists it as a current copy of any slice. That
reuses the path by which a stalled disk is evicted, and adds one flag to the protocol. Of two peers
drained at once, one is left with the last copy of a slice and stays.

**Restarting** is a drain followed by `exec`. Asking the supervisor instead would not work across
machines or with `--no-restart`.

**Replacing a machine.** The first procedure was to edit the topology and restart the other machines
one at a time. Writing its test showed that it cannot work: the dead machine's clusters have no
worker to spare, and the new machine cannot catch up until its peers know where it is. Running nodes
now take new addresses from `understudy replace`.

That raised a second problem. If the old machine comes back, two processes are the same council
member, and one member could vote twice in a term. A connection's greeting therefore names the
caller's own address, and is refused if the listener's topology has another.

**Formats.** The log named its version in its first record. A later format that changed that
record's encoding would have read as an empty log, which recovery clears away. A node's directory
now holds a format marker, which is checked before any file is opened.

**Measured**, with an unoptimised build on a shared machine: under `bench day`, with credentials,
`restart` took 8 workers and the council through in 4 s. No request failed, and the slowest commit
meanwhile took 147 ms. Ten seconds afterwards commits stalled for up to 4.7 s, with every node
serving. Runs on that machine without a restart stalled in the same way, so the shared disk is the
likely cause.
