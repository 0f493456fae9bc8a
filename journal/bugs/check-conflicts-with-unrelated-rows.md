# The check of a constraint conflicted with changes that could not fail it

**Found by** the project's own records.

**How it showed.** Of two transactions that inserted different values under a unique index on
`lower(email)` or a plain `numeric`, one got `40001`. So did a reference to a unique key, when
another column of its parent changed.

**Cause.** The check was validated by the rows that it had read, and a filter cannot hold an
expression.

**Fix.** A transaction keeps the checks that found nothing. If only they have read the rows that
changed, they are run again at the later timestamp, under the transaction's changes as they then
were.

**Test.** `a_check_conflicts_only_with_changes_that_would_have_failed_it`.

**Cost.** A validation that would have failed takes up to a second more, and readers of the
transaction's rows wait for it. In one run on an overloaded machine, with 16 inserters and 200,000
rows, 71 inserts of 142 succeeded, against 38 of 478. The slowest reader took 1.1 s, against 0.2.

**What is left.** A check is not run again if it takes over a second, if its transaction has made
over 64 or has rolled back to a savepoint, or if that changes the catalog and so is validated by the
slices. An upsert's search for conflicts is a plain read.
`tests/open_bugs/test_inserts_under_a_unique_expression.py` has cases.
