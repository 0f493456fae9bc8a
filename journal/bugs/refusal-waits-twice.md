# A write waited twice before it was refused, if the catalog had just changed

**How it showed.** In the simulator, with two of three workers down, a write got `58000` after 14 s,
where 10 s is promised. One new seed in about 2,000 showed it.

**Cause.** The write had begun on a provisional snapshot, just after a change to the catalog. It
waited 7 s to be refused. Only then was the snapshot found to be outdated, so the statement ran
again and waited as long.

**Fix.** A statement on a provisional snapshot checks the catalog once it has waited for a second,
and starts afresh then if it must.

**Test.** `a_write_that_began_on_an_old_catalog_does_not_wait_twice_to_be_refused`.

**Cost.** One more timer for each such write, which was not measured.

**A relative.** One seed in several thousand still took 10.25 s, for a write that also had to wait
for a failover from a paused worker. A write now waits 6 s for a second disk, and 7 s only if the
evicted copy's worker is up. The test is
`a_write_with_no_second_disk_leaves_time_for_the_waits_before_it`, which sleeps in place of the
earlier waits. The cost is that an outage of two workers in three is refused a second sooner.

**Another.** Seed 8701068 of `1c2422f7` took 10.1 s. The evicted copy's last answer before it died
said that it was taking over. That counted as progress for the 4 s that it takes to find a worker
down, and the 6 s began only then. An answer now counts for 1 s. The test is
`a_copy_that_dies_during_its_takeover_does_not_put_off_a_refusal`.
