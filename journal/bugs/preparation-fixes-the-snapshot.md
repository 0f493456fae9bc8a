# After a driver's `prepare`, the next transaction missed commits

**Found by.** An independent review of clients, by a model.

**How it showed.** asyncpg prepared a statement, and another session then committed. The first
session's next query, or its next whole block, lacked that commit, however much later it came.

**Cause.** asyncpg ends a preparation with `Flush` and not with `Sync`. The `Parse` had taken a
snapshot for the catalog, and its implicit transaction stayed open. PostgreSQL does the same at
`serializable`, but not at its default level.

**Fix.** A `Flush` ends an implicit transaction that has only prepared named statements. After an
unnamed one the next request ends it, unless that runs the very statement without asking for a new
description. Such a request is prepared again at a new snapshot. Only if that gives other columns or
parameters does it go back to the old one, and count as having begun at its first `Parse`.
PostgreSQL would have held up that change of the table instead.

**Test.** The script for asyncpg in `tests/clients`. It used to have only one writer.

**Cost.** The first run of such a statement takes one more timestamp.

**What failed.** At first every such `Flush` ended the transaction. A review of that fix, by a
model, got `id=500, price=1` for `id=1, price=500`. Without its cache, asyncpg parses a query again
after the `Flush`, and decodes the rows by the first description. The script now rebuilds a table
beside such a reader.

The second attempt renewed the snapshot only if the statement's definitions were unchanged. But the
new snapshot was later than that check, and another review got 247 swapped rows in 4,810.

The third attempt always kept the old snapshot for that request. A further review ran such a
statement two seconds after its `prepare`, and missed a commit. The new snapshot is now taken first,
and the check is made under it.
