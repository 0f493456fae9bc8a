# Calls of `set_config` applied in the order of their names

**Found by** an independent review of clients and connectors, by a model.

**How it showed.** One query set `session_authorization` and then `role`. The session was left as
the user, and not the narrower role.

**Cause.** The pending changes were a map by name, and setting the first of those resets the second.

**Fix.** Each change has the number of its last call, and they are applied in that order.

**Test.** `calls_of_set_config_apply_in_their_order`, in `tests/clients/with_messages.py`, which
also runs on PostgreSQL.

**Cost.** None that is known.
