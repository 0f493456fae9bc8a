# asyncpg's `Cursor.forward` got `34000`

**Found by** an independent review of clients and connectors, by a model.

**How it showed.** The call failed its transaction.

**Cause.** asyncpg binds a portal, and then sends `MOVE` with its name. Only declared cursors were
sought.

**Fix.** A simple query's `MOVE` that names a portal runs it, and drops the rows.

**Test.** The script for asyncpg in `tests/clients`.

**Cost.** None. `FETCH`, `CLOSE` of one name, and a `MOVE` in the extended protocol still know only
declared cursors. No driver that we test sends them for a portal.

**What a review of the fix, by a model, found.** In one string, `ROLLBACK; MOVE ..` still ran the
portal, since ended ones were closed only afterwards. And a `MOVE` in a failed block destroyed its
portal. A second review found that `CLOSE ALL` had never closed a portal, so that `MOVE` could still
run one. It closes them now, even the one that runs it, which PostgreSQL keeps.
