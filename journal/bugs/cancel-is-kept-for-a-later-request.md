# A cancel that found nothing running failed the next request

**Found by** an independent review of clients and connectors, by a model.

**How it showed.** After a `Flush`, a cancel made the next `Execute` get `57014`.

**Cause.** Only `Sync` and errors ended the time in which a cancel counts.

**Fix.** `Flush` ends it too.

**Test.** `a_cancel_that_finds_nothing_running_is_forgotten`, in `tests/clients/with_messages.py`,
which also runs on PostgreSQL.

**Cost.** None that is known.
