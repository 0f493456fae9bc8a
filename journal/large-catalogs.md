# A catalog of many tables

**The problem.** Each query of a system table first decoded every relation. With 3,000 tables even
`SELECT format_type(23, NULL)` took a tenth of a second, and tools send dozens of such queries.

**Options.**

1. *Keep the decoded relations between statements.* Every query would still make and filter 80,000
   rows of `pg_attribute`, and each user sees other privileges. Not built.
2. *Store the system tables as real tables, with indexes.* Every DDL statement would write them, and
   they would be a second copy of the truth. Not built.
3. *A directory of names and oids for each gateway, and scans that describe only the relations that
   their filters allow.* Chosen. The directory is a persistent map, brought up to date from the keys
   that differ between two versions of the catalog. Filters are [carried across
   joins](../docs/design/introspection.md#looking-up-only-what-is-wanted), since tools name a table
   only in `pg_class`.

**Measured** with 3,000 tables of 25 columns, on a machine with a load of 50 to 80. The earlier
program was an optimized build, and the later one a build for tests. Medians, in ms:

| | before | after |
| --- | --- | --- |
| a type by its name | 154 | 11 |
| `format_type` | 114 | 4 |
| one table's `information_schema.columns` | 190 | 8 |
| a cast to `regclass` | 105 | 4 |
| `psql`'s `\d` of one table, with its start | 1,890 | 520 |
| SQLAlchemy's reflection of one table | 5,260 | 440 |
| `DROP SCHEMA` | 39,800 | 2,100 |

**What the first version missed.** A subquery makes the planner read a scan twice, and a system
table was then stored whole beforehand, beneath its filters. The tables that come from the catalog
alone now count as repeatable. And a join with a table that is always empty, such as `pg_inherits`,
now wants no rows of its other side.

`DROP SCHEMA` was quadratic because each table's lock searched all the entries that the transaction
had read for the one that owns it. That search now leaves an index behind.

3,000 empty tables add under 1 MiB to a worker. With four rows each they add 15 KB a table, which is
still to be cut.
