# Rows and the catalog as one snapshot

**Problem.** Locking a row returns its newest version, which may be newer than the transaction's
snapshot. The snapshot then has to move forward. If the transaction had made no plain reads (reads
without locks), the move was put off until its next one, and only the catalog entries that it had
used *so far* were checked. Suppose that it waited for another transaction's `UPDATE a; TRUNCATE b`.
It then got the new row of `a`, but its next locking read went to the old `b`. Queries of `pg_class`
were not recorded at all, so they could be either older or newer than the rows that the transaction
saw.

**Why the tests missed it.** No simulated transaction locked a row and then looked up a table, and
the model had neither locks nor a catalog.

## The design

There is now one function that moves a snapshot, and it moves the rows and the catalog together
before the locked rows are returned (`3d6c39f`). It moves only as far as the newest locked row. The
gateway usually has a catalog that new already, so the feed's hot rows cost no extra message.

Looking for related bugs found four more ways to see two states.

| case | rule |
| --- | --- |
| A statement keeps a clone of the catalog across a move, and reads it afterwards | Each read is recorded with the timestamp of the view that served it. |
| An entry is changed without being read, another transaction changes it, and the snapshot moves past that | Changing an entry counts as reading it. |
| The catalog was listed (as by a query of `pg_class`), and then a lock meets a row that was committed together with DDL | A listing stops the snapshot from moving past any DDL. |
| That rule fails a migration tool whenever anybody else runs DDL, since `DROP` and `ALTER` lock a range | The snapshot stays where it is, if the locked rows are unchanged. |

Cached plans and privileges needed nothing more: both are checked against the transaction's view of
the catalog at each use.

## Evidence

In a trial by hand, one client committed a row together with a `TRUNCATE`, a swap by renaming, an
`ALTER TYPE`, a new default, a comment and a view, all holding one generation number. Six others on
two gateways read them in random ways for a minute. On `c883f58`, 68 of about 750 transactions saw
two generations. After the change, none of about 700 did.

The simulator's new clients find wrong answers [in the old code](committing-ddl.md#evidence), and
the old behaviour is kept as a planted bug (`KeepOldCatalog`, caught in 15 of 200 seeds).

## What was not validated

This section no longer holds: see the fixes for [new tables](bugs/new-table-found-missing.md) and
[listings](bugs/listing-not-validated.md).

A transaction that only creates new objects is ordered at its snapshot, and its reads are not
validated. Otherwise `CREATE TABLE AS` could never finish beside the feed. This is a true anomaly:

```sql
A: BEGIN; CREATE TABLE copy AS SELECT * FROM source;
B: BEGIN; SELECT to_regclass('copy');  -- null, so B comes before A
B: UPDATE source SET v = 1; COMMIT;    -- the copy lacks this, so A comes before B
A: COMMIT;                             -- succeeds
```

PostgreSQL 15 commits both at `SERIALIZABLE` too. Once B has been answered, one of three things
would have to give. B could wait for A, but no reader may wait for DDL. B's update could wait, but
reading must not stop the feed. Or A could fail, and then any tool that lists tables, run by any
user, would fail every copy of a table that is being fed. Each is worse than the anomaly, so it
stayed, and the promises said so. For the same
reason a listing was not validated when its own transaction commits.
