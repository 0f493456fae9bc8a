# `AS OF` a time between two leaders can lack earlier commits

**Found by** a sweep of the simulator's seeds, at `a2acb8a7`: one in 100,000. It has not been tried
on real processes.

**How it shows.** In seed 41067811 every process stands still for 52 s, and the leader is then
elected again. Seven seconds later the whole council is paused for 10 s. A read `AS OF` a time in
that second pause gives the rows from just after the first, and lacks the commits in between. Once
that older history has expired, the same time gives the right rows.

**Cause.** Each tenure keeps the uptime of its own last entry, and an entry says how long ago that
was. The ended tenure still logs one entry, just after the first of the new one, and says that 53 s
have elapsed. The chronology takes that for a jump back, and so extends the period that has just
begun by 53 s. That period then covers times that have yet to come. By reading, such a time is
refused as ambiguous if the true period covers it too. If it lies between two leaders, only the
false period does, and answers.

**It is open.** It was found too late for a fix to be reviewed and checked. [A
trial](../trials/one-last-entry-for-all-tenures.patch) shares that uptime among a member's tenures,
and changes no format. With it, that seed and the next 300 pass. By reading, a narrower race
remains: the ended tenure may date its entry before the new one begins, and log it afterwards.
Ignoring the time of an entry whose tenure has ended should close both.

**Test.** `a_time_between_two_leaders_has_every_earlier_commit`, in `crates/sim/tests/seeds.rs`, is
expected to fail.
