# A WITH query that was named twice did not keep its reader's casts from dropped rows

**Found by** a model, which [read the optimizer's rules](../optimizer-rules.md).

**How it showed.** `WITH w AS (SELECT c FROM code JOIN t ..) SELECT .. FROM w a, w b WHERE a.c::int
= 1` got `22P02` for a row that the join drops. PostgreSQL computes such a query by itself.

**Cause.** Each mention is bound afresh, and the optimizer moved the reader's test beneath the join.

**What failed.** In [an attempt](../trials/fences-and-far-guards.patch), a mention got a barrier if
a `WHERE` or an `ON` had a call that can fail and that took only its columns. An independent review,
by a model, showed that `WITH orders AS (SELECT .. FROM orders)` counted as named twice, which took
one query from 0.01 s to a timeout. It was undone. Mentions must be counted by what they mean.

**Still open.** The case is in `tests/open_bugs/test_rare_corners_of_queries.py`.
