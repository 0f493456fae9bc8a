# Some of psql's listings failed where they should have been empty

**How it showed.** `\dP+`, `\dd`, `\do`, `\dO`, `\dc`, `\dF` and `\dAc`, and most of their
relatives, got `0A000`.

**Cause.** Their queries call catalog functions that were missing, although no row would have
reached them.

**Fix.** `pg_partition_tree` gives no rows, and the tests of visibility give null, since no such
objects exist. `pg_char_to_encoding` knows `UTF8`.

**Test.** `psql_lists_what_is_particular_to_understudy`.

**Cost.** None.

**Still open.** Every `\d` command of psql 15 was tried. `\dL+` and `\dAp+` need the type
`regprocedure`, `\dAo` needs `regoperator`, and `\dx+` needs `pg_describe_object`.
