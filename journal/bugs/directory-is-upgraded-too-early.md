# A node upgraded its directory before it knew that it should

**Found by** an independent review of the upgrade, by a model.

**How it showed.** A program that was installed too early closed its directory to the old one, if
the old council was silent for 1.5 s. A node also upgraded another system's directory before it
refused that.

**Cause.** The format's mark was raised as the directory was opened. The test's old council always
answered.

**Fix.** The mark is raised just before the first change. A node changes nothing until a council of
its own release and system has answered it.

**What was rejected.** Waiting for the council before opening the directory would do for workers,
but the members would wait for each other.

**Tests.** `nodes_that_hear_no_council_upgrade_nothing` and
`an_upgrade_that_stopped_at_any_step_is_finished_and_leaves_only_the_new_mark`.

**Cost.** Each write to the disk takes one more lock, briefly.
