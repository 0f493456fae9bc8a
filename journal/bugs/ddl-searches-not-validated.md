# DDL's searches of the catalog were not validated

**How it showed.** Both of each pair committed: two indexes of one name; `DROP SEQUENCE` and a
default that calls it; `DROP TABLE` and a sequence, grant or comment for it; `DROP ROLE` and a new
member. With no race at all, a table or a primary key could take an index's name.

**Cause.** These statements scanned the catalog, and a scan records nothing.

**Fix.** Index names, sequences' owners and defaults' sequences have entries, derived from the
relation's own, and a search relies on their prefix. The other searches rely on the prefixes that
they scan. A restore derives the entries again, so older backups get them too.

**Test.** `ddl_conflicts_with_the_ddl_that_its_search_of_the_catalog_missed`.

**Cost.** One more small entry for each of those. `DROP ROLE` conflicts with any change to a role,
and `GRANT .. ON ALL TABLES` with any DDL in the schema.
