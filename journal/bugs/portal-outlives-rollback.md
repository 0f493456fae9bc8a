# A suspended portal outlived a rollback, and showed half of the undone statement

**How it showed.** A client fetched part of a result, rolled back to a savepoint, and fetched the
rest. Two thirds of the rows had the undone value. Portals also survived `ROLLBACK AND CHAIN`.

**Cause.** Portals were closed only when the session became idle.

**Fix.** Savepoints are numbered, and a portal carries the last number from when it was bound or
began to run. The end of a transaction closes all portals, and a rollback to a savepoint those from
its number on.

**Test.** `a_portal_ends_with_the_changes_that_it_could_show`.

**Cost.** A portal that is bound before a savepoint and first run after it is closed by a rollback
to it. PostgreSQL keeps it, because it takes the snapshot when binding. A plain query [is now
kept](bound-query-sees-later-changes.md) too.
