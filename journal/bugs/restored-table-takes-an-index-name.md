# A restored table took an index's name, or none

**Found by** an independent review of backups, by a model.

**How it showed.** `restore --as` the name of an index left two relations of one name, and `--as
'""'` made a table without a name.

**Cause.** Only the names of relations were looked up, and the test tried only a table's.

**Fix.** Both are refused.

**Test.** `one_table_is_restored_beside_the_original`.

**Cost.** None.
