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

**Fix.** Each entry names its tenure to Raft, which appends it only under that vote. The tenure also
has its own note of the commits that are on their way, which an ended one used to clear.

**Rejected.** A trial shared the uptime of the last entry among a member's tenures. That seed
passed, but the ended tenure could still date its entry before the new one began, and log it
afterwards.

**Tests.** `a_leader_that_is_elected_again_logs_nothing_for_its_ended_tenure`, in the council's
`clocks.rs`, hands the council away and back while an entry is being dated, and catches the planted
`LogForEndedTenure`. Stalling a busy council at random did not catch it in 100 seeds, which is why
the tests missed it.
