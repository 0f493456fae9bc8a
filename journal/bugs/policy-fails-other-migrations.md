# A policy on one table failed a migration of another

**Found by.** An independent check of the record of requests, by a model.

**How it showed.** `BEGIN; DROP TABLE old` got `40001` at its commit if anybody had made a policy
meanwhile, on any table. So did `DROP COLUMN` and a change of type.

**Cause.** The search for the policies that use a relation relied on every policy staying as it was.

**Fix.** A policy leaves a pointer from each relation that it names, as a view does. The search
relies on the policies that it finds, and on no new pointer from that relation. It still reads all
policies, since older ones have no pointers.

**Test.** `a_new_policy_fails_only_the_migrations_of_what_it_names`. The tests of concurrent
migrations had no policies.

**Cost.** An empty entry in the catalog for each relation that a table's policies name. `DROP ROLE`
and `DROP OWNED` still conflict with any change of policies, as they do with any grant.
