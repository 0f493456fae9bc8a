# DDL in the extended protocol was not run again after a conflict at its commit

**Found by** the project's own records.

**How it showed.** A lone `CREATE TABLE AS` or `GRANT` from JDBC got `40001` where psql's did not.

**Cause.** `Execute` gives its tag before `Sync` commits, and another statement may come between.

**Fix.** If `Sync` has already arrived behind the `Execute`, as drivers send it, the statement is
committed and run again as a simple query is.

**Test.** `a_lone_definition_is_run_again_in_the_extended_protocol_too`.

**Cost.** None.
