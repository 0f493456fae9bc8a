# A subquery's test did not protect the query around it

**How it showed.** `SELECT * FROM (SELECT code::int n FROM t WHERE code ~ '^[0-9]+$') z WHERE n > 1`
got `22P02`.

**Cause.** The optimizer merges the two filters, and both tests are then computed for whole columns.
The binder guards only tests that are written side by side.

**Fix.** The same guard is added wherever two filters are about to merge.

**Test.** `tests/sql/guarded_values.slt`.

**Cost.** The protecting test is computed twice.
