# An index forgot its order, and a sequence took another owner's table

**How it showed.** `pg_get_indexdef`, and so a dump, left out `DESC` and `NULLS FIRST`. And `OWNED
BY` accepted a table of another owner than the sequence's, which PostgreSQL refuses.

**Cause.** No row depends on an index's order, so the parser dropped it. `OWNED BY` asked only
whether the user might act for both owners.

**Fix.** An index stores two bits for each key, in format 12. They show in its definition and in
`pg_index.indoption`. An older index has lost them, and shows none until it is made again. `OWNED
BY` compares the owners, and gives `55000`. That alone would have broken the dump of a column's
sequence that was later given to somebody else, so that is now refused too, as in PostgreSQL.

**Test.** `tests/sql/index_orders.slt` and `tests/sql/owners_and_grants.slt`.

**Cost.** Two bytes for each key.
