# A subquery's test of the outer row did not protect its key

**How it showed.** `(SELECT name FROM item WHERE o.code ~ '^[0-9]+$' AND id = o.code::int)` got
`22P02`, and `(SELECT .. WHERE o.n > 0 AND id = o.a / o.n)` got `22012`. So did a function with such
a body.

**Cause.** Both tests become conditions of an outer join. The equality is its key, which is computed
for every outer row before the other test is made.

**Fix.** Such a key is null for the rows that the tests of outer columns alone reject (`guard_keys`
in `decorrelate.rs`). Those rows could have had no match anyway.

**A flaw in the fix.** It also changed the keys of inner lateral joins, whose tests were already
made beneath the join. A key that took in a test of another table no longer joined just two, so some
queries of three tables became quadratic. Those joins are now left as they were.

**What was tried against it.** Over a thousand mixtures of tests, keys and kinds of subquery gave no
wrong rows, compared with PostgreSQL. About 100 were timed on 100,000 rows, before and after.

**Test.** `tests/sql/guarded_keys.slt`. Earlier tests put the guard around the subquery, or on its
own columns.

**Cost.** The protecting tests are computed twice. A `LEFT JOIN LATERAL` that tests one table and
takes its key from another needs those two joined first. That is quadratic if nothing but a `WHERE`
on the subquery's result connects them.
