# Locks, refreshes and resets took the wrong one of a session's three users

**Found by.** Independent reviews of privileges and of commits, by models.

**How it showed.** A user who had set a superuser's role ran `LOCK TABLE .. IN SHARE MODE`, which
succeeded and locked nothing. An administrator who had become a mere reader locked the source of an
`INSERT .. SELECT`. In a `REFRESH`, `session_user` was the view's owner, so a policy picked other
rows. `RESET SESSION AUTHORIZATION` dropped the role that `ALTER ROLE .. SET role` had given.

**Cause.** `SET ROLE` made three users of one: the login, `session_user` and `current_user`. The
policy for locks was still made once, at login. What ran as an owner replaced all three.

**Fix.** The policy for locks follows the current role, within a transaction too. What runs as an
owner replaces only that role. A reset of the session's user resets the role. Every other use was
read: privileges, ownership and `$user` go by the current role, and quotas, shares, connection
limits, signals and the history by the login. Those now say so, where they had relied on a copy that
was made at login.

**Test.** `locks_go_by_the_role_that_was_set`, `a_shared_role_shows_nobody_the_constants_of_another`
and [`owners_and_grants.slt`](../../tests/sql/owners_and_grants.slt). `SET ROLE` had been tested
only with privileges.

**Cost.** If the role that was set may only read a fill's source, that is no longer locked. Beside a
feed and readers of its target, 3 to 9 of 10 such fills got `40001`, where none had.
`sources_as_of_start` avoids that.
