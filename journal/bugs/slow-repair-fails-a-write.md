# A write got `XX001` while its damaged file was being repaired

**How it showed.** `the_record_of_clients_under_faults_keeps_every_promise` failed once, at a load
average of about 700. A bit had been flipped in a worker's file. An `UPDATE` of the whole table got
`XX001` for that file 1.3 s after the worker had replaced it with the other copy's.

**Cause.** A write cannot use the other copy, so it waits for the repair. It gave up at a fixed
time: 8 s after the request began, or 6 s after a query's run of failures did. That included any
wait before the damage was met, and it applied even while a further attempt was succeeding. A large
file or a busy machine can also make the repair itself take longer. The logs do not show which of
the two limits ended the `UPDATE`, so both were changed.

**Fix.** A report of damage says whether the first attempt to repair that file is still under way.
While it is, the caller waits. The 6 or 8 s begin with the first report after that attempt has
ended, and only a further report can end the wait. A file that is intact nowhere is still refused
within 10 s, if its holders say so at once.

**Test.** `a_write_waits_for_a_slow_repair_of_the_file_that_it_needs` gets `XX001` without the fix.
`a_write_is_soon_refused_if_the_file_that_it_needs_cannot_be_repaired` keeps the refusal prompt.
Both are of requests by key. The limit for queries has no test that forces a slow repair. The fault
test that showed the bug is unchanged.

**Cost.** The error between nodes has one more field. A refusal comes later by as long as the first
attempt takes, up to two minutes. A file that is damaged again within two minutes of a repair still
gets only the 6 or 8 s.

**Review.** 320 transcripts made reads, scans, and writes of one row or of 600. The other copy was
dead, paused, stalled, cut off or damaged too, or every segment on every worker was damaged. None
hung or answered wrongly, and most refusals took 8 to 9.5 s. Queries, bulk writers and backups were
only read. Bulk writers wait as other writes do. A backup tries each copy in turn, and still gives
up after 10 s.

**What that left.**

- If the other copy has just stalled while its heartbeats go on, the first attempt lasts 4 s, and
  the refusal takes 12.5 s. That is a cost of this fix. A pause during a slow repair gave 11.3 s.
- A slow attempt that follows a failed one is not waited for, so the write gets a needless `XX001`.
- Each damaged file that a request newly meets begins the 6 or 8 s again, for up to two minutes.

**The later fix.** A further attempt is waited for once it has fetched more bytes than any before
it. A file that is damaged on both copies never gets further, so it is still refused. The 8 s now
count from a request's first report of any damage, and a failed attempt leaves its successor at
least 2 s. A backup waits by the same reports.
`a_write_waits_for_a_slow_repair_that_follows_a_failed_one` and
`a_write_is_soon_refused_if_its_file_is_damaged_and_the_other_copy_has_just_stalled` now pass.

**Limit.** If a long transfer breaks part of the way, its successor is not waited for until it has
passed that point.
