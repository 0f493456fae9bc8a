# Whoever could update a table could set its sequence back

**Found by.** The project's own pages admitted it, and an independent review of those, by a model,
reproduced it.

**How it showed.** A user with only `UPDATE` on a table called `setval` on the sequence of its
`serial` column, and the owner's next id was a repeat.

**Cause.** The rule was older than grants on sequences, and stood in for them.

**Fix.** `setval` needs `UPDATE` on the sequence, as in PostgreSQL.

**Test.** [`owners_and_grants.slt`](../../tests/sql/owners_and_grants.slt).

**Cost.** A job that relied on the old rule needs a grant.
