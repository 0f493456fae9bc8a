# A gateway's cache kept showing rows that a salvage had given up

**How it showed.** After `salvage`, a join through one gateway still showed the rows of a small
table that had been given up, and a query of that table alone did not. That lasted until the table
was next written.

**Cause.** A gateway's cache of a table is valid until the council records a commit to it. A salvage
changes rows with no commit.

**Fix.** The council counts a salvage as a change to every table.

**Test.** `no_gateway_keeps_in_its_cache_the_rows_that_a_salvage_gave_up`. Earlier tests of salvage
read only by key, or one table.

**Cost.** Each cached table is read from the workers for ten seconds after a salvage. The council's
stored state has a new field, the time of the last salvage, which is part of format 7.

**Relatives.** A transaction that was open across a salvage counted 200 rows, then 100, and
committed. The salvaged copy now moves its horizon past all earlier snapshots, which get `72000`
there. The test is `a_snapshot_that_has_shown_a_commit_does_not_outlive_its_loss_in_a_salvage`.

At first that entry was appended just after the copy's promotion, and a read that was waiting for
the slice got in between, in about one salvage of three with 40 such readers. It is now the first
entry of the new epoch, in place of the no-op, so neither a read nor a crash can come between. No
format changes. The test is
`a_salvaged_copy_refuses_earlier_snapshots_from_the_moment_that_it_serves`.

That horizon was still a timestamp from before the claim. A snapshot that was taken in between could
read the lost rows, from a gateway's cache or from a survivor that had been taken for lost, and then
see them go back. The copy now takes the timestamp after the grant, and takes up its role only then,
which costs a salvage one more round trip to the council. The tests are
`a_snapshot_that_is_taken_during_a_salvage_never_sees_rows_go_back` and
`earlier_snapshots_do_not_outlive_a_crash_in_the_middle_of_a_salvage`.

`salvage` also said that only the commits after the end of the copy's log are lost. A commit from
just before is lost too if the copy has its rows but not its outcome, and the council has forgotten
that. Nobody knows the outcome then, so the command now says so.

An old disk cannot keep such a commit. An aborted transaction leaves the same prepared rows, and
what tells the two apart is in the entries that are lost. Since a disk may be of any age, the
council would have to keep every outcome for ever, or each commit would have to wait for its
settlement too. Either would save some 30 ms of commits, ahead of a tail that is lost anyway. Nor is
the loss ever unsaid: the council forgets an outcome only with a report of the positions at which it
is logged, so a copy that lacks it is known to lack entries.

That argument does not cover an evicted copy on its own disk, which [now keeps such
commits](outcome-on-one-disk.md).
