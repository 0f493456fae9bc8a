# In a pipeline, a statement ran with the last tenant's settings

**Found by** an independent review of clients and connectors, by a model.

**How it showed.** After `set_config('search_path', ..)`, a prepared query in the same pipeline read
the former schema. Its parameters were read in the former time zone.

**Cause.** The settings that a statement asked for were applied at the next `Parse`, `Execute` or
`Sync`, but not at `Bind`.

**Fix.** They are applied when the statement completes, so they also hold for the encoding of the
next message. `Bind` now begins as the other steps of a statement do, which covers a portal that is
left suspended.

**Test.** `set_config_holds_for_the_next_message`, in `tests/clients/with_messages.py`, which also
runs on PostgreSQL. The earlier tests always sent a `Parse` in between.

**Cost.** None that is known.
