# A subquery on a fixed key needed every slice

**Found by** an independent review of requests under faults, by a model.

**How it showed.** With two workers down, `SELECT .. FROM store s WHERE id = 1 AND EXISTS (SELECT
FROM sale WHERE sale.id = s.id)` got `58000`, although all its rows were up. So did `IN`, a scalar
subquery, and a join with `VALUES`.

**Cause.** DataFusion copies a test of a key across a join only from above. The binder puts plain
tests beneath the joins of subqueries, and `VALUES` is no test at all.

**Fix.** The rule `copy_fixed_keys` finds the constants that one side's key can have, and filters
the other side by them if its unmatched rows count for nothing.

**Test.** `with_two_down_a_subquery_needs_only_the_keys_of_its_query`, and
`tests/sql/fixed_keys.slt` for the answers. The earlier tests with two down had only plain joins.

**Cost.** One more pass of the optimizer over each join. The time was not measured.

**Still open.** More than 32 keys, or keys that come from another table's rows, still ask every
slice.
