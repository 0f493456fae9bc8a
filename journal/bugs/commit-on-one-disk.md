# A commit was acknowledged from one disk, and was lost with it

**How it showed.** A worker was paused, and so evicted. A load outgrew `missed_change_budget` and
was acknowledged, and the survivor then lost its disk. The rows got `58000` until `salvage` gave up
100,529 of 700,100. The same happened at any size in a cluster of two, when the third worker's disk
was full, and when no third worker was up.

**Cause.** Whenever the survivor or the third worker gave up the missed-change record, the survivor
went on without a third copy, and did not try again until the evicted copy had caught up.

**Fix.** The survivor commits nothing without a third worker, except in a system of two workers,
whose clients get a `WARNING`. The third worker never gives up a record:

| case | what happens now |
| --- | --- |
| The files outgrow the budget. | They are limited by the disk alone. |
| The entries outgrow it. | A snapshot from the survivor replaces them. |
| The survivor has trimmed what a new third worker needs. | The record begins with a snapshot. |
| The evicted copy must trim the log that holds its diverged tail. | The entries move into its checkpoint, where they can still be truncated. Failing that it installs the record's snapshot, and every record gets one after about 12 s. |
| The third worker has no room. | Another is appointed. If none has room, writes get `53100`. |
| The cluster is a pair. | The third worker is in another cluster. The candidates include whole clusters, so one is up. |
| No third worker is up. | At least 16 outside the cluster are tried, and one in quarantine will do. So will the evicted copy, if only its quarantine keeps it out. Then writes get `58000` after 7 s. |

**Test.** `past_the_budget_and_in_a_cluster_of_two_commits_outlive_the_survivor` and the scenarios
after it; `a_batch_past_the_budget_outlives_the_survivor`,
`a_write_that_can_have_no_second_disk_is_refused` and
`in_a_system_of_two_a_commit_to_one_disk_comes_with_a_warning` on real processes. The simulator's
seeds from 25,000,000,000 up have a small budget and then destroy the survivor. With the old rule
planted as `CommitAlonePastBudget`, 11 of the first 12 lose a slice.

**Cost.** Availability: a system of three workers with two down now refuses all writes, where it
took those for the last worker's slices. Writes wait while a new third worker fetches the record,
whose files may now exceed the budget. They are the whole slice if the survivor has both trimmed its
record and restarted. Speed, not measured: a batch's files go to the third worker however many they
are, each outage of more than 12 s costs a snapshot of each slice, and a pair's row locks wait for a
sync while one worker is away. The log, the checkpoints and the messages have new encodings.

**What failed.** The first version kept a quarantined peer evicted even when no third worker was up,
and so refused writes with only one worker down. The simulator showed it in 3 of 300 wrong
evictions, and `a_peer_in_quarantine_is_taken_back_when_no_third_worker_is_left` now does.
It also left a diverged tail to the record's snapshot alone. In 2 of 500 seeds with a small budget
the survivor was lost before there was one, and the slice never came back. That is now
`a_diverged_tail_can_be_truncated_after_the_log_that_held_it_has_been_trimmed`.
