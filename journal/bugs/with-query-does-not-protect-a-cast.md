# A WITH query that was named twice did not keep its reader's casts from dropped rows

**Found by** a model, which [read the optimizer's rules](../optimizer-rules.md).

**How it showed.** `WITH w AS (SELECT c FROM code JOIN t ..) SELECT .. FROM w a, w b WHERE a.c::int
= 1` got `22P02` for a row that the join drops. PostgreSQL computes such a query by itself.

**Cause.** Each mention is bound afresh, and the optimizer moved the reader's test beneath the join.

**Fix.** A mention gets a barrier if a `WHERE` or an `ON` has a call that can fail and that takes
only its columns. A barrier for every such query was rejected, since it would also stop the
reordering of joins in the many that need none.

**Test.** `tests/sql/protected_operands.slt`.

**Cost.** Behind that barrier only plain comparisons reach the scans. Not measured.

**Still open.** The cast is not seen if a derived table lies between, or if a change has the `WITH`.
