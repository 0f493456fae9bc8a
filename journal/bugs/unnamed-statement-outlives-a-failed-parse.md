# A failed `Parse` left the last unnamed statement to be run again

**Found by** an independent review of clients and connectors, by a model.

**How it showed.** After a failed `PQprepare`, `PQexecPrepared` repeated the earlier insert.

**Cause.** The statement was replaced only on success.

**Fix.** It is closed before the next unnamed `Parse` or simple query is read.

**Test.** `the_unnamed_statement_ends_with_the_next_one_even_if_that_fails`, in
`tests/clients/with_messages.py`, which also runs on PostgreSQL.

**Cost.** None that is known.
