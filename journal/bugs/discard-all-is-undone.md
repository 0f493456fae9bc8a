# A later error in its pipeline undid `DISCARD ALL`

**Found by** an independent review of clients and connectors, by a model.

**How it showed.** A pool reset a connection, and the next statement failed. The last user's role,
settings and temporary tables came back.

**Cause.** It ran in the implicit transaction, which lasts until `Sync`.

**Fix.** It commits at once. So that it commits nothing else, it gets `25001` in a string of several
statements, or after a query or a change in its pipeline, as in PostgreSQL.

**Test.** `discard_all_stands_alone_and_is_never_undone`, in `tests/clients/with_messages.py`, which
also runs on PostgreSQL.

**Cost.** A program that sent it with other statements must send it by itself.
