# One rack held both copies of its rows

**How it showed.** Twelve machines were listed rack by rack. When one rack was lost, 79,827 of
120,000 rows were left.

**Cause.** A cluster was made of consecutive machines in the topology, `plan` put the council on the
first five, and nothing knew of racks. The tests failed one machine at a time.

**Fix.** A machine may name its `rack`. Clusters, third workers and `plan`'s council keep apart by
it, and without racks a cluster's workers are far apart in the file. [The design](../racks.md).

**Tests.** `a_whole_rack_may_stop`, `the_third_worker_is_in_another_rack_than_the_survivor`,
`a_system_keeps_its_layout_when_racks_are_named_and_a_new_machine_learns_it`, and those of
`placement::sites`.

**Cost.** A commit now crosses between racks.

**What remains.** An existing system keeps its clusters. `status` names the racks that hold two
copies.
