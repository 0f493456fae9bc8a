# An application's own variable was forgotten with its value

**Found by** an independent comparison of sessions with PostgreSQL's, by a model.

**How it showed.** After a transaction with `SET LOCAL app.x`, `current_setting('app.x')` got
`42704`, or was null with `missing_ok`. PostgreSQL gives an empty text. The same held after a
rollback, `RESET ALL` and `DISCARD ALL`.

**Cause.** Such a variable exists only as an entry among the session's values, and those were put
back whole.

**Fix.** Whatever puts them back keeps the new names, with empty values. It does so only while they
take at most 16 KiB, or a session that had filled its memory with names could never free it.

**Test.** `tests/sql/session.slt`. No case had read such a variable after its value had ended.

**Cost.** As in PostgreSQL, `current_setting('app.x', true)::int` now fails there and is not null.
Write `nullif(current_setting('app.x', true), '')::int`.

**Still open.** The calls of `set_config` in a statement that fails leave no name behind.
