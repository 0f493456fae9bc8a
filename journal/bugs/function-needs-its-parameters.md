# `ALTER FUNCTION` and `COMMENT ON FUNCTION` needed the parameters

**How it showed.** `ALTER FUNCTION f OWNER TO ann` and `COMMENT ON FUNCTION f` got `42P01`. If a
table was called `f`, the first gave that table away instead.

**Cause.** A function is stored as a relation named by its signature. Only `DROP FUNCTION` knew how
to find one without that, and a change of owner did not check the kind of what it found.

**Fix.** Both statements find the function as `DROP FUNCTION` does, and check who owns it.

**Test.** The end of [`function_dependencies.slt`](../../tests/sql/function_dependencies.slt).

**Cost.** None.
