# An application's own variable was forgotten with its value

**Found by** an independent comparison of sessions with PostgreSQL's, by a model.

**How it showed.** After a transaction with `SET LOCAL app.x`, `current_setting('app.x')` got
`42704`, or was null with `missing_ok`. PostgreSQL gives an empty text. The same held after a
rollback, `RESET ALL` and `DISCARD ALL`.

**Cause.** Such a variable exists only as an entry among the session's values, and those were put
back whole.

**A fix was undone.** `ccf6f485` kept the new names, with empty values, and 3,600 random steps then
matched PostgreSQL. But an independent review of that change, by a model, showed that it opens
policies that users have stored. With `org LIKE current_setting('app.org', true) || '%'`, a pooled
session without a tenant had seen no rows, and now saw every tenant's, even after `DISCARD ALL`. The
common policy with `::int` went from no rows to `22P02`. PostgreSQL does both, but an upgrade must
not. The old difference only hides rows or gives an error, so it is the lesser fault.

**The difference is kept on purpose.** To end it, the upgrade would have to name every definition
that calls `current_setting`.

**Test.** `tests/sql/understudy_differences.slt`.
