# A link that was left behind cost another worker its files

**Found by.** An independent review of healing, resizing and replacement, by a model.

**How it showed.** Workers' directories were links to disks of their own. They moved away, and
others were linked to the same disks. The next `resize` exited 0, and left no copy of a slice.

**Cause.** The supervisor emptied whatever lay under the name of a worker that had left, if it was
of the same system.

**Fix.** Under [the rule for former
directories](../deleting-and-founding.md#when-a-directory-may-go), it must not be the directory of
another node, its log must be that worker's, and the supervisor must get its lock. Only the names
that a node makes are deleted. `status` has an alert for the link.

**Tests.** `a_link_that_is_left_behind_costs_no_other_worker_its_files` and
`another_workers_files_stay`. No test had given one disk two names.

**Cost.** The supervisor reads the former directory's log once.
