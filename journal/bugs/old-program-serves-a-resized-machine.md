# After a resize the old program served an empty database

**Found by** an independent review of the upgrade, by a model.

**How it showed.** Five machines were upgraded and resized, and `c70c74a5` was put back. It numbered
the nodes by the file, started empty ones beside the real ones, and acknowledged commits.

**Cause.** Only the nodes' own directories were closed to it. No test went back after a resize.

**Fix.** Once nodes have moved, and any node of the machine has been upgraded, a remark follows the
host in the file `machine`. An earlier release then finds no such machine, and quotes the remark.

**What was rejected.** A new key in `topology.toml` would do the same, but every node would have to
rewrite that file beside changes of settings.

**Test.** `a_machine_that_missed_the_upgrade_keeps_its_layout_under_other_shares` looks for the
remark. The refusal itself was tried with the old program, which the suite does not have.

**Cost.** None.
