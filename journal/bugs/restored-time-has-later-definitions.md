# A restored time had a later catalog, and lacked what was dropped since

**Found.** The project's own records admitted it, and an independent review of backups, by a model,
wrote a case for it. The review also found the forms with a prune, a widened key and a policy.

**How it showed.** `restore --at` put old rows under the next backup's definitions.

- The time just before a `DROP TABLE` or `DROP COLUMN` lacked that table or column. After a prune, a
  table that had been dropped and made again came back empty, with no warning.
- A restarted sequence repeated the restored ids, and a later grant opened values that had been
  masked before it.
- Rows broke later checks and foreign keys, two indexes had one name, and a policy or a default
  named what was not there.
- A time before a foreign key's column was widened was listed as covered, and refused.

**Cause.** A backup had only its snapshot's catalog, and the last entry of each table that had been
replaced. The tests compared rows, on tables whose other definitions stood still.

**Fix.** A backup has [the catalog's history](../catalog-history.md), and the tables and columns
that were dropped in it. A time for which any of that is missing is refused, and is not listed. A
backup of format 9 has no such history, so its restore warns that the definitions are later ones.
Every restore now also binds policies, and looks up what a default names.

**Test.** `a_time_has_its_own_tables_columns_sequences_and_grants` and
`random_times_are_restored_with_every_row_and_definition`.

**Cost.** The council's state grows by up to 4 MiB, or 32 MiB while a backup needs it. The first
backup of a series covers the whole system only since the last `DROP TABLE`.
