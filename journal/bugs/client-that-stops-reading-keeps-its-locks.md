# A client that stopped reading outlasted every timeout

**Found by** an independent review of the core under stress, by a model.

**How it showed.** A client sent `UPDATE .. RETURNING *` and read nothing. Neither
`statement_timeout`, a cancel nor the timeout for idle transactions freed its rows.

**Cause.** The gateway tested for those while it waited for rows or for a request, and not while it
waited for room in the socket.

**Fix.** A cancel or a timeout ends a statement's wait for the socket. The statement then fails, and
its error is queued behind the rows that were left unsent. Between statements, such a wait counts as
being idle. That ends a transaction that a savepoint keeps open.

**Test.** `a_client_that_reads_nothing_loses_its_locks`.

**Cost.** One test of the deadline for each 64 KiB of rows. Not measured.

**Rejected.** Counting a slow reader as idle within a statement would end exports into a slow pipe,
which PostgreSQL lets run.

**What a tester found in the fix.** `Flush` forgot the deadline before it waited, so a client that
asked for a row at a time kept its locks. That wait now has a deadline of its own.
