# A council that was founded again served an empty catalog

**Found by.** An independent review of healing, resizing and replacement, by a model.

**How it showed.** The council's machine started first, with its disk not mounted. After a resize
its gateway stayed up with no tables, and the other machines' seats were overwritten. Even without
one, a supervisor that had heard that council never attended the right one, so its machine could
take no nodes.

**Cause.** Only the workers could stop such a council, and it refused most of them by address.
Supervisors and new gateways heeded any council that answered.

**Fix.** Under [the rule for founding](../deleting-and-founding.md#when-a-system-may-be-founded)
that machine waits. If only the members' own directories are empty, they still start a council. So
supervisors and empty gateways heed one only once most workers have registered with it. A supervisor
that is refused begins afresh.

**Tests.** `a_machine_whose_disk_is_not_mounted_founds_no_second_council` and
`nobody_heeds_a_council_that_was_founded_again_before_the_workers_have_started`. Lost councils had
been tested only with the workers running.

**Cost.** On several machines, a new system serves no client until most of its workers have started.
