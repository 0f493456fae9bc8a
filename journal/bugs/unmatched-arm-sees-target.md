# In `MERGE`, `WHEN NOT MATCHED` could see the target

**How it showed.** `INSERT VALUES (s.k, t.a)` stored null where PostgreSQL reports the mistake. A
bare name that both tables have was called ambiguous in a subquery, or if the source was a join.

**Cause.** Such an arm was bound over both tables, after some of its names had been qualified with
the source's.

**Fix.** Its expressions are bound in a scope that lacks the target.

**Test.** `tests/sql/arms_of_a_change.slt`.

**Cost.** None.
