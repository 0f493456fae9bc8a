# Installing another release took nodes down, and was reported as an outage

**How it showed.** With a new release installed over a running system, `restart` stopped a worker
for good, and the supervisor relaunched a crashed one with a program that could not join. The new
`status` called every node down, and `up` said that the other nodes were running when none was.

**Cause.** Nothing asked the installed program what it was, and a refused greeting looked like any
other broken connection.

**Fix.** See [upgrades](../upgrades.md).

**Tests.** `no_node_is_stopped_for_or_launched_with_an_installed_program_that_will_not_do`,
`a_program_that_finds_another_release_running_says_so_and_upgrades_nothing` and
`up_gives_the_cause_if_no_node_can_start_and_none_is_restarted`. No test had two programs.
