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
heard of the replacement. The simulator now runs both fences against stale lists, and catches the
lack of the second in `catches_hearing_a_member_whose_list_is_stale`. That of the first is caught in
`seats.rs`, as `HearFormerMember`. Seven of the first 700 or so such seeds complained of a refusal
that was right: the checker did not know that a gateway with the old address cannot reach the new
member. With that mended, 2,500 seeds passed. In another, a member was restarted at its old seat 30
ms after its move, and rightly halted. The simulator expected such a halt only once a supervisor had
heard of the move, and now accepts it once the council has applied the move. A first version
accepted it if a supervisor heard of any move later, which a second reader showed could excuse a
wrong halt.

**What the first fix broke.** It logged the replacement as a roster, which ends the authority of the
topology. An independent review of the fix, by a model, found four procedures that no longer worked.
Most of the council could not be replaced after any earlier replacement. An added gateway was
ignored. Machines could not keep their disks under new hosts. And one member that had rebooted with
the new file stopped `replace`, since a first roster needs the members to agree.

`replace` now logs a [notice](../deleting-and-founding.md#what-a-replacement-logs), which edits each
machine's topology once. It goes by the hosts that most members have, wherever it is run. Under a
roster, `up` now takes a directory whose machine was replaced, if its nodes are the new host's. The
tests are `most_of_the_council_can_be_replaced_after_an_earlier_replacement`,
`edits_of_the_file_are_taken_after_a_replacement`, `machines_may_keep_their_disks_under_new_hosts`
and `a_member_that_has_rebooted_with_the_new_file_holds_up_no_replacement_or_join`. No test had gone
on to another procedure after a replacement.

**Cost.** An edit of a member's address stops the council until enough of its machines have the new
file. A member whose machine was replaced has a seat, so only `resize` moves it to another of the
machines. Only `replace` gives a replaced host its old place back.
