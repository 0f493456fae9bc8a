# A query of the catalog conflicted with all DDL

**How it showed.** Of four clients that each looked for their own table in `pg_class` and created
it, 14 transactions in 20 got `40001`. `CREATE TABLE AS` from a fed table was run again, and locked
its source, beside any query of the catalog. It still failed once in 24.

**Cause.** [Validating listings](listing-not-validated.md) took each for a read of every definition.
The rerun covered the statement, but not the moment between its end and its commit.

**Fix.** A query that reads only the catalog is kept, and [run
again](../../docs/design/introspection.md#consistency-and-cost) to see whether a change alters its
answer. That decides commits, moves of the snapshot, and whether a pending `CREATE TABLE AS` loses
its reservation. One that is a whole simple query is also run again if its commit fails. A name that
`Parse` finds missing is now a read, as it was for a statement that runs.

Deriving from the plan which names a query depends on would need no second run. It was not tried,
because tools reach a name through joins, patterns and functions.

**Test.** `crates/understudy/tests/system/listings.rs`. The simulator has only opaque listings, and
no test forces a failure at the commit of a lone `CREATE TABLE AS`.

**Cost.** Beside DDL, a writer runs each of its catalog queries at least twice more. Beside pending
copies of tables, a catalog query runs up to 16 times more, and waits up to 1 s for their gateways.
Gateways have one new request. The council leaves one more kind of refusal undecided, and knows a
new kind of reservation. No encoding has changed.

**Afterwards.** A listing writer still got `40001` if other DDL committed during each of its checks
for 10 s. On an overloaded machine, beside 15 copies and drops a second, that befell 3 migrations of
18. It chased a timestamp that kept moving. Now, once three checks have been overtaken, it fixes its
timestamp first and checks there. One that changes only rows takes an early stamp. One that changes
the catalog reserves its targets, moves its snapshot past the reservation if it has read no rows,
and is backdated. `tools_commit_although_ddl_overtakes_every_check_of_their_listings` shows that.

**What is left.** In each of these cases the transaction could commit only if somebody else waited
for it without a bound, or if a query were known to be harmless without running it.

- A copy loses its reservation to an opaque listing, which cannot be run again to see whether it
  would have shown the copy. The listing has been answered, and the copy's source has changed, so
  neither order is known to be right. The same goes for a listing that has spared four others, and
  for a listing writer that is committing just as the copy starts. A copy that is a whole simple
  query is run again, and does not fail.
- Readers wait for an early stamp, so the check there has 1 s. A writer of rows whose listings take
  longer chases the catalog for 10 s as before. One with an early stamp fails if DDL is backdated to
  before that stamp meanwhile.
- A writer of the catalog chases it too if another transaction has used its targets, or if it has
  read rows and another has listed the catalog since.
