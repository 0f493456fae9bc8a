# `AS OF` missed commits from after its transaction's snapshot

**How it showed.** `INSERT .. SELECT .. AS OF now()` lacked a row that had just been acknowledged.
In an open transaction, one time gave other rows once a lock had moved the snapshot. Such a read
also locked the rows that its transaction had added to, and so waited for other adders.

**Cause.** The plan capped the timestamp at the snapshot, which for a first write is provisional and
up to 250 ms old. It could be older still, since its age was counted from when it was collected. The
read was readied like any other scan.

**Fix.** There is no cap. A read of a later timestamp moves the snapshot, by the rule that a lock
follows. A transaction remembers the timestamp of each time. A timestamp's age counts from when it
was asked for. A read of history takes no lock and flushes nothing.

**Test.** `a_time_after_the_snapshot_shows_every_commit_before_it`,
`history_is_read_without_locking_the_rows_that_the_reader_has_added_to`.

**Cost.** A transaction that has read rows which have changed since, and then asks for a time after
its snapshot, gets `40001` where it got the wrong rows. That holds even if it only reads.
