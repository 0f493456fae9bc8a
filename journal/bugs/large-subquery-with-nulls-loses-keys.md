# A large subquery with nulls lost keys, so DELETE removed the wrong rows

**How it showed.** `DELETE FROM customers WHERE NOT EXISTS (..)` over 800,000 orders, some with a
null customer, also deleted three customers who had orders. `IN` lost rows, and either could fail
with `XX000`.

**Cause.** `Deduplicate` forgets the keys that it has seen when memory is short. It did so with
DataFusion's `clear_shrink`, which keeps the number that it gave to null. A real key was later given
the same number, and was dropped as a duplicate.

**Fix.** It forgets by making a new set of keys.

**Test.** `a_subquery_with_nulls_keeps_its_keys_when_memory_is_short`, in `crates/query`.

**Cost.** None.
