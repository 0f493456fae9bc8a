# How clients' catalog queries are answered

**The problem.** Every tool but the barest driver queries `pg_catalog` before it does anything else.
We logged what `psql`, psycopg, asyncpg, SQLAlchemy, JDBC, `pgbench` and dbt sent to PostgreSQL 15.
It included `regclass` casts in both directions, zero-based `int2vector`s, a record-returning
function (JDBC), `json_build_object` (SQLAlchemy), and a correlated recursive query nested in
another recursive query (asyncpg, for the first array of a type).

**Options.**

1. Recognise each query's text and reply. It breaks, silently, at each client release.
2. `datafusion-pg-catalog`. Not tried: it plugs into DataFusion's own SQL planner and catalog, and
   we use neither. Our catalog is a snapshot for each transaction, and our column types say more
   than Arrow's.
3. Tables of our own, declared column by column, and a planner that can run the real queries.

**Decision.** The third. The planner's general decorrelation already ran nearly all of them; it had
to learn to carry outer values through a recursive query. Every piece added is a real feature with a
test that also passes on PostgreSQL.

**Smaller choices.**

- Oids of indexes and constraints are hashed, not stored, so that the stored catalog knows nothing
  of PostgreSQL's.
- A comment is a catalog entry of its own. Inside the table's entry, writing one would fail the
  feed's transactions with `40001`.
- A non-unique `CREATE INDEX` is accepted with a notice. Refusing it would make `DataFrame.to_sql`
  fail with its default arguments, and such an index changes no answer. ([It now builds
  one.](secondary-indexes.md))
- Sizes are reported as unknown. An estimate from row counts would look like a measurement.

**Measured,** once, with a development build on a busy machine and 1,000 tables of 20 columns: `psql
-c '\dt'` took 74 ms where `psql -c 'select 1'` took 53 ms, and `\d+` of one table, which is a
series of queries, took 320 ms. SQLAlchemy reflected one table in 0.55 s and all of them in 1.6 s.
So the contents of the system tables are not cached between statements.
