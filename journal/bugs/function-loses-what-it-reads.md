# What a function made with `RETURN` read could be dropped

**How it showed.** `DROP TABLE` and `DROP COLUMN` succeeded where PostgreSQL gives `2BP01`. Calls
then failed, or read a newer table or column of that name.

**Cause.** The function [knew its tables](function-misses-a-rename.md), but nothing led from a table
to the function.

**Fix.** The function gets the same pointers in the catalog as a view, so `CASCADE` drops it, and a
concurrent `DROP` conflicts with its making. Its columns are found as a view's are, by binding its
body. What the functions that it calls read is not kept. `pg_depend` lists its tables, so that a
dump with `--clean` drops it before them.

**Test.** [`function_dependencies.slt`](../../tests/sql/function_dependencies.slt).

**Cost.** The body is bound twice when the function is made. No encoding has changed. A function
from an older backup has no pointers, and keeps nothing until it is replaced.

**Unlike in PostgreSQL,** the type of such a column can still be changed.

**What was tried against it.** Swapping tables by renames, dropping schemas and columns, temporary
tables, `TRUNCATE`, rollbacks, concurrent drops and users without the right to read held up. But a
body could no longer have a call where a constant is needed, as in `ntile(f())` or a frame's offset,
since a signature gives none. Such a body is now bound with the bodies of its functions.
