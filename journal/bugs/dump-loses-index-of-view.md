# A dump lost a materialized view's unique index

**How it showed.** Restoring a dump gave `55000`, "has not been populated", at the index.

**Cause.** A dump makes the indexes before it refreshes the view, and the search for duplicates read
the view like any query.

**Fix.** A view that has not been filled is not searched. Its first refresh checks the index.

**Test.** `views_in_a_dump.slt`.

**Cost.** None.
