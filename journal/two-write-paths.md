# Two paths for a statement, and no writer of DataFusion's

**The problem.** The feed sends thousands of small transactions a second, and the night's batch
changes every stock row in one statement. Both are SQL, and both must mean exactly what PostgreSQL
means. DataFusion's own `UPDATE` and `DELETE` lose a subquery's condition, and do not plan `FROM`,
`USING`, `ON CONFLICT` or `RETURNING` at all.

**Options.**

1. *Lower everything to a query that feeds our own writer.* One mechanism, but each small statement
   is optimized and sent to workers, and locks by predicate.
2. *Interpret small statements with an evaluator of our own.* Fast, but a second implementation of
   every operator, which would drift from the first.
3. *Lower in general, and compile statements that name their rows by key into DataFusion's physical
   expressions,* typed by the same binder, with parameters as input columns.

We took the third. This *keyed path* is only a fast path: whatever it cannot compile goes to the
general planner, which alone reports errors of planning.

**Measured** with a release build, 8 workers, one client, a table of 100,000 rows: the median of 300
single-row statements, interleaved, each committed by itself. A harmless `LIMIT` or `WITH` forced
the general path. The shared 32-core machine had a load average of about 90, so only the ratios mean
much.

| statement | keyed, prepared | keyed, as new text | general, prepared |
| --- | --- | --- | --- |
| `SELECT` | 1.01 ms | 1.11 ms | 3.52 ms |
| `UPDATE` | 3.84 ms | 4.13 ms | 9.98 ms |
| `UPDATE .. RETURNING`, through a staging table | | | 21.0 ms |

New text costs a tenth more than a prepared statement, so we did not build the replacing of literals
by parameters.

**A row matched twice.** The first draft ran `UPDATE .. FROM` as if no row could match twice, and
ran it again with a sort if a slice complained. But a slice has to look each key up anyway, so it
can as cheaply ignore the second change, or refuse it for `MERGE`. The retry was removed. A
comparison with PostgreSQL then showed that slices noticed only a second *update*, so that a `MERGE`
could delete one row twice without an error; they now notice both.

**Staging.** A change of key must delete everywhere before it inserts anywhere. Running the query
twice is wrong if it calls `random()` or may pick either of two matches, and holding its rows at the
gateway does not scale. They go to a private table instead, which also serves `RETURNING` and
changes in `WITH`. It doubles the cost of a tiny statement, as the table shows.

**`COPY`** data is split at row boundaries by one thread and decoded by several. One stream of CSV,
5 million sale lines of 37 bytes, loaded at 7.1, 7.5 and 8.4 million rows a second in three runs on
that machine, through commit on both copies.
