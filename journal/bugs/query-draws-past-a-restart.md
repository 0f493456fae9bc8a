# A query or a cursor gave a number twice after `RESTART` or `setval`

**Found by** an independent review of transactions, by a model.

**How it showed.** A query beside `ALTER SEQUENCE .. RESTART` had 140,368 duplicates. A cursor that
had given 1 to 10 went on with 11 to 15, although another session had set the sequence to 10 and
drawn those.

**Cause.** The [check of draws](draws-escape-their-check.md) looked only at the counter that they
came from, and a restart makes a new one. A batch was checked and forgotten when it was computed,
and not when its rows were fetched. A session's own `setval` also cleared the records of its
cursors.

**Fix.** The check follows a restart. A query remembers its draws, which are checked again for each
`FETCH` and each resumed portal. `setval` clears only the record of its own plan.

**Test.** [`sequences.rs`](../../crates/understudy/tests/system/sequences.rs). The earlier ones set
the sequence only while a batch was being computed.

**Cost.** One round trip for each `FETCH` of a cursor that calls `nextval`. It gets `40001` where
PostgreSQL, which does not draw ahead, would go on.

**Still open.** A review of the fix, by a model, found three more ways. A held cursor drops its
draws, an uncommitted restart is not in the catalog that is checked, and only the latest setting is
seen. No fix has been tried. The cases are in `test_numbers_that_a_cursor_drew_ahead.py`.
