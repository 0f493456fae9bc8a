# What reviews found in the work after `f17cbbe9`

Each fix and each redesign was read and tried by a model that had not written it. As before, most of
what they found came from the fixes themselves.

| work | found | state |
| --- | --- | --- |
| the small fixes and the safe defaults | "Write, `REFRESH`, read the view" got `40001` beside a feed in 8 of 12 jobs that used to commit. Root was asked for a password if it took the last descriptor. An export's unanswered attempt could land after its repeat. | fixed |
| the same | No system could start on loopback addresses that are routed between namespaces, as the check of the promises has them. | fixed |
| history | Workers under 600 MiB kept fewer replaced tables than before the fix. An old `undo_budget` cut history, as an old retention had. | fixed from 256 MiB up |
| the rewind | `AS OF` changed for a writer that waited across a salvage. A fill could be backdated to before a rewind. A table that had been copied, dropped and renamed was emptied. A third worker dropped the lost commits. | fixed |
| health traffic | With the shares of 3,200 workers, a turn to seek a proxy came after its attempt had ended, so a partial partition stalled statements for 30 s. A gateway's late answer was dropped while its wait counted as silence. | fixed; the second has no test of its own |
| the same, by reading | A paused worker can hold its machine's one search for a proxy for 3 s. A ping's answer vouches for up to 2 s among 3,200 workers. | open |
| pipelines | Nothing, in about 1,900 random batches and thirty scenarios beside PostgreSQL. Two batches differed by one serial number beside concurrent DDL, which was not traced. | |
| admission | A quick query got `53000` on an idle system, after slow runs of its shape. | fixed |
| plans | [A scratch table's window](row-ids-in-windows.md) left tables uneven. These changes were only read, and fuzzed by their author. | not taken |
| shared processes | A lone node could panic as it restarted. One worker's hung read held up its neighbours' bulk writes. A task could use a view of a worker that had ended. A moved worker could take its successor's seat. | fixed; the third has no test of its own |

## The first run of all the tests

The branches had each run only the tests that they could reach. Together, on a machine with a load
of up to 270, 9 of 1,769 failed.

| test | cause |
| --- | --- |
| three sweeps of the simulator | Its check of cached tables took a statement that changed no row for a change. The check was mended, and read by another. |
| very slow disks | Overlapped appends queued at a slow follower, and a failover took 22 s of the 21 allowed. Nothing overlaps there now. |
| a machine that can call nobody | With the shares of 3,200 workers, one seed waited 3.4 s of the 3 allowed. [The entry on health traffic](health-traffic.md) has the cause. It has since been fixed. |
| a restore; the bench's costs | They expected the old exit status, and the old number of styles of feed. |
| the last descriptor | The new test did not allow for the gateway's closing of silent clients. |
| the layers | Two modules imported each other. |

Two later runs each failed one test. One found another cycle of modules. The other was a new test of
shared processes, which allowed for the hedge of a whole process and not of one worker.

A third failed a test of shared processes, for a real race: a connection was closed with its last
circuit while a neighbour's greeting was on its way. That test had failed in 60 of 600 runs. The
same run met [an older hang](bugs/nextval-waits-for-its-own-thread.md).

## The day, beside `f17cbbe9`

These are release builds, run alternately on a virtual machine of 32 cores, with `bench day
--profile box --duration 20s --patience 10s`. The new code lacked only the last few fixes. Waits are
p50; p99, in ms. No answer was wrong, and no request failed.

| seed | code | seconds that the cores waited for their host | dashboard | report | ad hoc | basket |
| --- | --- | --- | --- | --- | --- | --- |
| 131 | old | 19 | 3.5; 18.5 | 21; 131 | 150; 803 | 8.8; 32 |
| 131 | new | 545 | 18.6; 275 | 104; 1,725 | 561; 4,671 | 72; 11,527 |
| 132 | old | 55 | 5.2; 31.7 | 24; 152 | 219; 1,127 | 14; 1,399 |
| 132 | new | 160 | 8.4; 100 | 44; 288 | 293; 1,637 | 23; 2,329 |
| 133 | old | 1 | 3.2; 16.5 | 21; 213 | 154; 932 | 8.5; 30 |
| 133 | new | 1 | 4.2; 20.2 | 25; 479 | 188; 1,133 | 10; 36 |

**The new code was slower in every pair.** Only the last pair had a quiet host, and there every
class's median was 18 to 31% higher. The cause has not been sought. The host's waits include those
of the other days below, which ran in the same turns.

A second comparison, on a quiet host, confirmed it:

| seed | code | the run's processor time, s | dashboard | report | ad hoc | basket |
| --- | --- | --- | --- | --- | --- | --- |
| 141 | old | 833 | 3.4; 18.1 | 20; 148 | 168; 905 | 8.9; 33 |
| 141 | new | 797 | 4.1; 22.9 | 25; 284 | 220; 1,260 | 10.7; 49 |
| 142 | old | 716 | 3.4; 15.1 | 19; 177 | 137; 745 | 8.4; 28 |
| 142 | new | 765 | 3.6; 18.7 | 21; 319 | 157; 924 | 9.5; 34 |
| 143 | old | 742 | 3.5; 16.4 | 21; 209 | 175; 1,200 | 8.6; 33 |
| 143 | new | 795 | 4.1; 22.0 | 24; 432 | 209; 1,800 | 10.0; 39 |
| 144 | old | 756 | 3.7; 19.0 | 23; 176 | 250; 1,230 | 9.4; 35 |
| 144 | new | 796 | 4.2; 20.9 | 29; 456 | 286; 1,930 | 10.1; 38 |

The reports' p99 has doubled, which suggests admission's limit on costly queries. The medians of all
classes rose with about 6% more processor time. That suggests the circuits of shared processes, the
overlapping calls to the council, or calls that are no longer inlined across crates.
[The first guess was wrong](standard-day-regained.md).

With `--duration 40s --fault kill` and seed 131, neither code gave a wrong answer or failed a
request. The dashboards' p99 was 26 ms before and 129 after, in the turn in which the host was
busiest.

**The wide day is still not held,** with `--set workers_per_process=8`. No answer was wrong.

| seed | feed | failed; unsent | queries a second | dashboard | basket |
| --- | --- | --- | --- | --- | --- |
| 131, on a busy host | in turn | 2,228; 1,443 | 172 | 53; over 10 s | 2,513; 25,249 |
| 132, likewise | in turn | 1,789; 0 | 188 | 378; over 10 s | 241; 18,586 |
| 133 | pipelined | 150; 0 | 294 | 25; 3,343 | 49; 9,658 |
