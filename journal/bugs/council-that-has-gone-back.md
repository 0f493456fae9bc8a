# A council that had lost commits was believed, and a new table showed another table's rows

**How it showed.** A council came back empty, on old disks, or with a flipped bit in the middle of
its only log. Acknowledged commits vanished with no error, table ids and timestamps were given out
again, and workers panicked on epochs that they had already passed.

**Cause.** Nobody compared the council with what they had seen. An absent file was a new council,
two empty members took a lagging third's log for complete, and any bad record was the log's end.

**Fix.** Every answer carries a [mark](../../docs/design/council.md), which workers and gateways
keep on disk and show with every question. A council that lacks a mark logs that, and answers nobody
until it is given its right directories or the node is given an empty one. A majority of empty or
damaged members waits for `vouch`. The log has one frame for each sync, so an intact frame after a
bad one proves damage and is never a torn write. That stops a council of one, and is logged by any
other member, which then ignores `vouch` until enough others have confirmed its log. A
member that returns with what the others are known to have lost stops, and keeps its log.

**Test.** `crates/council/tests/council/lineage.rs`, `a_bad_frame_is_damage_unless_it_is_the_last`,
`a_worker_refuses_a_council_that_lacks_only_the_commit_that_it_has_just_settled`,
`nothing_starts_on_an_old_council_and_all_is_there_once_the_right_one_is_back`, and
`catches_trusting_any_council`.

**Cost.** The format is now 6. Each question, answer and settlement is about 25 bytes longer. While
commits are being made a gateway syncs its mark up to 50 times a second and a worker up to 4, and no
commit waits for that. A member that has just started answers nothing for 0.4 s. A council that has
lost most of its disks now needs `vouch` even if the rest were current. Speed was not measured.

**What failed.** Comparing the highest timestamp, epoch and table id was rejected on paper, since a
council that runs on by itself passes them all again.

**What is left.** A council is found out only when a node that has seen more reaches it. If all
nodes stop within a moment of a commit, before any has saved its mark, and the council's disks then
lack just that moment, nobody can tell.
