# `ALTER COLUMN .. TYPE` panicked beside a check that names a relation

**How it showed.** With `CHECK ('sales'::regclass IS NOT NULL)`, changing the type of a unique
column gave `XX000`.

**Cause.** To learn whether a view used the column, the statement stored a definition without it,
and left that in its transaction's catalog. The check then listed the catalog.

**Fix.** The copy of the table runs only beside the true definition.

**Test.** `tests/sql/alterations_together.slt`.

**Cost.** None.
