# New machines founded a second, empty system

**Found by.** An independent review of healing, resizing and replacement, by a model.

**How it showed.** With 17 machines in the file, or while the old system was stopped, `up` on new
machines that were to have the council exited 0. Their gateway gave `42P01` for every table.

**Cause.** Only a sample of the machines was asked, and one that ran nothing was taken to be new.

**Fix.** Under [the rule for founding](../deleting-and-founding.md#when-a-system-may-be-founded),
every machine in the file must answer that it has no system. A new machine asks them all before it
starts anything.

**Tests.** `a_new_machine_finds_the_only_old_one_in_a_long_file`,
`a_new_machine_with_the_whole_council_waits_for_an_old_one_that_is_stopped` and
`the_operator_may_found_a_system_without_a_broken_machine`. No test had a file that long.

**What the first fix broke.** A machine with only a gateway, which is stateless, prevented a new
system on the emptied others, even with `vouch`. An independent review of the fix, by a model, found
it. `vouch` is now heeded if every machine on which that one knew of data has answered that it is
empty, and `up` says so. It is still needed, since disks that are not mounted look the same. A
machine that has the old system's seats must be emptied, or the new nodes would take them. The test
is `the_operator_may_found_a_system_beside_the_gateway_of_an_earlier_one`.

**Cost.** A first start waits for every machine, or for `vouch`.
