# A worker on another system's directory served its rows, and its peers' copies followed it

**How it showed.** With one such directory among four, a table lost committed rows and gained rows
of the other system, while `status` called every node serving.

**Cause.** Positions and file names look alike in any two systems. The only test was that the
directory had seen more starts than the council, and each refused start raised the council's count.

**Fix.** A worker or a gateway keeps the system's identity in the file `identity`, and shows it to
the council before it registers or reads anything else. If the council has another, the node says so
and stops, with nothing changed. The identity is also in its greetings, so running nodes of two
systems do not replicate to each other. A gateway has no data, and may join a new system once most
of the workers have. The file has two slots. If both are unreadable, the node warns and starts. So a
worker's log names the identity too: at first it did not, and another system's directory without
that one file was still served.

**Test.** `a_worker_or_gateway_on_another_systems_directory_is_refused_however_often_it_starts`,
`a_worker_does_not_start_on_another_systems_directory`,
`another_systems_log_is_refused_even_without_the_file_of_its_identity`,
`a_node_of_another_system_of_the_same_name_is_no_longer_heard`, and the simulator's foreign
directories.

**Cost.** The format is now 6. A start takes one more question to the council, and one or two more
syncs. Not measured.

**A flaw in the fix.** A directory that had another system's checkpoints, beside its own log or
none, was still believed. A copy of a directory that is cut short leaves that. The worker served the
other system's rows, and its peers deleted good files. A checkpoint now ends with the identity, and
the worker does not start on one of another system. The format is unchanged: a checkpoint without an
identity is read as before. `another_systems_checkpoints_are_refused_beside_a_workers_own_log` shows
it.

**A relative.** Another system's segment can have the name of one of ours. A read noticed, by the
checksums in the segment's summary, and used the other copy. But the scrub took it for intact, and
`check` reported it without replacing it. They now also compare a file with its summary, which costs
a search among the slice's files. `another_systems_file_of_the_same_name_is_damaged` shows it. A
third worker has no summaries, so its files are checked against one only when they are fetched.
