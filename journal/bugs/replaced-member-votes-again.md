# A member that had been replaced could vote again

**Found by.** Two independent reviews, by models.

**How it showed.** The replaced machine went on running. Another member rebooted with the old file,
or had been cut off during `replace`. The council then lost commits, and every worker and gateway
stopped.

**Cause.** Without a roster, the old member was kept out only by each machine's own list of
addresses. Members with different lists still heard each other, so there were two majorities with no
process in common.

**Fix.** There are [two fences](../deleting-and-founding.md#fencing-a-replaced-member). `replace`
goes through the log and raises the seats' generations. And members ignore each other while they
have any member at different addresses.

**Tests.** `a_replacement_shuts_out_the_old_processes`,
`a_member_that_missed_an_edit_of_the_topology_makes_no_majority` and
`neither_an_old_file_nor_a_join_brings_a_replaced_machine_back`. In the earlier tests every node
heard of the replacement.

**Cost.** A replacement gives the system a roster, after which edits of the file need `resize` or
`replace`. An edit of a member's address stops the council until enough of its machines have the new
file.
