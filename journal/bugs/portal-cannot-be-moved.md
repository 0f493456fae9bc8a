# asyncpg's `Cursor.forward` got `34000`

**Found by** an independent review of clients and connectors, by a model.

**How it showed.** The call failed its transaction.

**Cause.** asyncpg binds a portal, and then sends `MOVE` with its name. Only declared cursors were
sought.

**Fix.** A simple query's `MOVE` that names a portal runs it, and drops the rows.

**Test.** The script for asyncpg in `tests/clients`.

**Cost.** None. `FETCH` and `CLOSE` still know only declared cursors. No driver that we test sends
them for a portal.
