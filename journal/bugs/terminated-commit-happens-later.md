# A commit that waited for a lock could not be stopped, and a terminated one happened later

**How it showed.** An update whose row entered a batch's range ignored `statement_timeout` and
`pg_cancel_backend`. After `pg_terminate_backend` its client got `57P01`, and it committed when the
batch ended. A `NOWAIT` also lasted into the `COMMIT` that followed it.

**Cause.** The whole commit ran in a task of its own, including the prepare, which waits for locks.

**Fix.** The deferred checks and `Transaction::prepare` run in the session, under its interrupt and
its `lock_timeout`. Only the proposal is detached. A session that is ended after that point is told
`40003`.

**Test.** `a_commit_that_waits_for_a_lock_can_be_stopped_and_then_never_happens`,
`nowait_does_not_last_into_the_commit`.
`a_session_that_is_ended_in_its_commit_is_told_so_and_leaves_no_temporary_table` forces the `40003`.

**Cost.** `statement_timeout` now limits the first phase of a commit, with a clock of its own. A
client that hangs up during that phase is rolled back.
