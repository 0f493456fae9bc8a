# `AS OF` showed a job before it had committed

**How it showed.** A job changed a table, added a row to an audit table, and was backdated. If
anybody else had added to the audit table meanwhile, `AS OF` a time during the job showed all its
changes, in every table. So the rows from before a bad job could not be had by asking for a time
before its commit.

**Cause.** A backdated commit was hidden by reading its table just before its snapshot. That would
have hidden the other insert too, so the commit was not hidden at all. The rule also overlooked an
inserter that had its early stamp and no decision yet, which was then hidden in that table alone.

**Fix.** Every backdated commit is hidden until its decision again. The council marks a table into
which others have inserted since its snapshot, and otherwise refuses one that waits at its stamp.
Such a table has had nothing but inserts in that time, so the query takes the rows from just before
the snapshot, and adds those that it had at the time asked for and lacked at the snapshot. To refuse
such times would have cost a fed table hours of history, and to skip one timestamp in storage would
have touched every reader.

**Test.** `jobs_that_only_insert_into_one_table_all_commit_and_lose_no_history`. The simulator's
reader of the past now has another transaction insert beside its fill.

**Cost.** A read of such a time makes two more scans and an anti-join for each such commit, and one
of those scans takes all the table's keys. No other read changes. An inserter that is validating its
reads at the very moment when such a commit is decided can get `40001`. To mark every table that had
changed would spare it, but a fill's own withdrawn stamp counts as a change, so all were marked.
