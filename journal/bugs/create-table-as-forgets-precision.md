# CREATE TABLE AS forgot the precision of a time

**How it showed.** A `timestamp(0)` became a `timestamp` in the new table, whose later rows were
then not rounded.

**Cause.** The precision is no part of a `SqlType`, which was all that a query's result had.

**Fix.** The binder carries it beside each column and cast, through subqueries, views and set
operations.

**Test.** `tests/sql/copied_precision.slt`.

**Cost.** None.
