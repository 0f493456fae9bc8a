# An unreadable message ended a session, or left it silent

**Found by** an independent review of clients and connectors, by a model.

**How it showed.** One invalid byte in a statement was fatal. After a `COPY` with two messages that
were too large for memory, the session answered no simple query.

**Cause.** UTF-8 was checked apart from the other encodings, as a matter of framing. The second
large message was taken for an error of the extended protocol, after which all is discarded until a
`Sync`.

**Fix.** Every encoding is checked in one place. An unreadable message keeps its type, and the rest
of a failed copy is passed over.

**Test.** `odd_bytes_end_no_session`, in `tests/clients/with_messages.py`, which also runs on
PostgreSQL. The large messages are in
`a_session_answers_after_a_copy_whose_messages_were_too_large`.

**Cost.** None that is known.
