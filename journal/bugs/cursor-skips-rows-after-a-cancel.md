# A cursor skipped rows after a cancelled `FETCH`

**Found by** an independent review of clients and connectors, by a model.

**How it showed.** `FETCH 250000` got `57014`, and the next fetch began at row 8,193.

**Cause.** A cursor was marked unusable only if its fetch was stopped while it waited for a batch,
and not between two batches or while one was sent.

**Fix.** A fetch's rows carry a `Delivery`, which marks the cursor if they are dropped while the
client still lacks some that it asked for. Later fetches get `55000`. A relative was a fetch whose
portal was left suspended: the next began wherever a batch had ended. The cursor now moves past all
of that fetch's rows, as in PostgreSQL.

**Test.** `a_cursor_skips_no_rows_after_a_cancelled_fetch`, in `tests/clients/with_messages.py`,
which also runs on PostgreSQL.

**Cost.** Resuming a suspended `FETCH` after a later one of the same cursor may get `0A000`.

**Rejected.** Marking the cursor whenever a fetch is not read to its end is simpler. But a driver
that wants one row leaves even the portal of `FETCH 1` suspended.
