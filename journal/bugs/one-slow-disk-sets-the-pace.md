# One slow disk made small writes wait 3.6 s

**Found by** an independent review of the record of requests under faults, by a model.

**How it showed.** One worker's syncs took 1.8 s. It was never evicted, and a write waited for two
of them.

**Cause.** A disk was left behind only at 2 s.

**Fix.** It is also left behind once a sync has *ended* after more than a second, if its peer's disk
is eight times as fast and a third worker can take its place.

**What failed.** Simply halving the old threshold broke two tests. It evicted a copy for one stall
of 1.5 s, and it turned away a slow copy that was a slice's only hope of a second disk.

**Test.** `a_disk_whose_syncs_take_under_two_seconds_holds_up_no_write_for_three`. Earlier tests had
only disks that were far slower.

**Cost.** One sync of over a second costs a catch-up.
