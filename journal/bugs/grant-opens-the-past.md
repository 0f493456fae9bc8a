# A new grant opened rows that had been masked or deleted before it

**How it showed.** A user who was given `SELECT` after the card numbers had been masked read them
with `AS OF`. A grant to `PUBLIC`, a membership, a new owner or a new user did the same.

**Cause.** Only today's privileges were checked, whatever the time.

**Fix.** Grants, owners and memberships [are dated](../time-in-timestamps.md) by their commits, and
`AS OF` needs a chain of them that has held since its time (`access/since.rs`). One who joins a role
later cannot borrow its standing by defining or refreshing a view in its name.

**Test.** `as_of_privileges.rs`. The earlier test expected the leak, as the manual did.
