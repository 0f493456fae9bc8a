# A deferred foreign key with `SET DEFAULT` was checked at once

**How it showed.** A transaction deleted a parent, and was about to insert the default's parent, but
got `23503` first.

**Cause.** The check that the default is not the very key that was removed is immediate. After a
bulk statement it covered every row.

**Fix.** It is immediate only if some row still refers to a removed key after the action.

**Test.** `tests/sql/foreign_key_actions.slt`.

**Cost.** One more query after such an action.
