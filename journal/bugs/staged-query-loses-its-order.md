# A sorted `WITH` query lost its order beside a change

**Found by** an independent review of clients' SQL, by a model.

**How it showed.** A query with `ORDER BY .. LIMIT` was read twice, once by an insert. The insert
numbered its rows at random, and an outer `LIMIT` took any of them.

**Cause.** Such a query is stored in a staging table, under random ids.

**Fix.** Rows that have a written order are numbered when they are stored, and sorted when they are
read.

**Test.** `tests/sql/order_of_staged_queries.slt`.

**Cost.** Such rows are numbered on one node. Not measured.
