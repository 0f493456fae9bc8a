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

## Five more ways

A review of that fix, by a model, found three, and reading the check showed two more.

| the cursor repeated a number if | fix |
| --- | --- |
| it was `WITH HOLD` | It keeps its draws until a check passes at its commit, which is when PostgreSQL would draw the rest. |
| its own transaction ran the `RESTART` | That marks the session's open queries. |
| the sequence was set forward again | Every setting since the draw is looked up in the recent commits. One that is forgotten counts as going back. |
| the restarting transaction drew past it before it committed | Any restart counts, since the commit stores only where the counter has got to. |
| the sequence was new in its transaction, which then set it back | Draws from a private counter are remembered too. |

**Test.** `a_cursor_heeds_every_reset_until_its_transaction_has_committed`.

**Cost.** A query of several numbers now gets `40001` beside a `RESTART` that goes forward too. In
PostgreSQL the restart would wait for it. The commit of a held cursor that calls `nextval` takes one
more round trip.
