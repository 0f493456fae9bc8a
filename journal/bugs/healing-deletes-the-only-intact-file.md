# Healing deleted the only intact copy of a file

**Found by.** An independent review of healing, resizing and replacement, by a model.

**How it showed.** A machine was off for `heal_after`, and one bit flipped in a peer's copy of a
segment. The worker was rebuilt from that peer. When the machine returned, its directory was
deleted, and scans got `XX001` for good.

**Cause.** A rebuild takes a file as it is if no running worker has it intact. The supervisor asked
only whether the worker served.

**Fix.** Under [the rule for former
directories](../deleting-and-founding.md#when-a-directory-may-go), both current copies read back
every file first. The supervisor gives them any that only it has intact.

**Tests.** `the_only_intact_copy_of_a_file_is_given_to_both_workers_first`,
`a_machine_that_returns_after_healing_repairs_a_file_that_only_it_has_intact`, and
`catches_deleting_a_former_directory_that_has_the_only_intact_file`. No test had combined damage
with healing.

**Cost.** Each move reads the worker's slices once more on both copies, and the old disk is freed
only then.
