# After a driver's `prepare`, the next transaction missed commits

**Found by.** An independent review of clients, by a model.

**How it showed.** asyncpg prepared a statement, and another session then committed. The first
session's next query, or its next whole block, lacked that commit, however much later it came.

**Cause.** asyncpg ends a preparation with `Flush` and not with `Sync`. The `Parse` had taken a
snapshot for the catalog, and its implicit transaction stayed open. PostgreSQL does the same at
`serializable`, but not at its default level.

**Fix.** A `Flush` ends an implicit transaction in which nothing has been bound.

**Test.** The script for asyncpg in `tests/clients`. It used to have only one writer.

**Cost.** The first run of such a statement takes one more timestamp.
