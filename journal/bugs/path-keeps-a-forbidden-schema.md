# The search path kept a schema that its user could not use

**Found by.** An independent review of roles, privileges and policies, by a model.

**How it showed.** With the path `finance, public`, a table `sale` in both, and no `USAGE` on
`finance`, a query of `sale` got `42501`, and `current_schema` was `finance`.

**Cause.** Only the search for functions asked for `USAGE`.

**Fix.** So do the search for relations, the choice of a new one's schema, and what is shown of the
path. Within a view nothing is passed over, so that a reader's privileges cannot change what a name
means.

**Test.** [`owners_and_grants.slt`](../../tests/sql/owners_and_grants.slt). No test had put such a
schema in a user's path.

**Cost.** A bare name that is only in such a schema gets `42P01`, as in PostgreSQL.
