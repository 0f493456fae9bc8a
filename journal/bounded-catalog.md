# Bounding the catalog and temporary tables

**The problem.** Every council member and every gateway holds the whole catalog in memory, and
anybody may add to it by creating a temporary table. Tried from outside, `c883f58` had no limit at
all. A default of 200 MB took the council's members to 3.9 GB and stopped every commit, a table name
of 260 characters failed every backup, and 2,400 tables with a `serial` made `pg_class` take 25 s.

## Where a user's total is kept

| option | why not, or why |
| --- | --- |
| A counter for each user, as a catalog entry | Any two DDL transactions of one user would conflict on it, and BI tools share one user among hundreds of sessions. |
| The gateway adds up the user's entries | It cannot see the other sessions' uncommitted entries, so 1,500 sessions could each use the whole quota. |
| **The council adds up charges as it applies commits** | It is exact, it is tested in the entry that decides the commit, and nothing conflicts. |

These were reasoned and only the last was built. The first draft charged only live entries. That
leaves a hole: the council keeps old versions until the oldest snapshot has passed them, so a user
could hold a snapshot and rewrite one comment for ever. Old versions are therefore charged too. The
price is that somebody else's long transaction uses up a busy user's quota, at about 1.5 KiB for
each scratch table made and dropped, so after some 20,000 of them.

Leases of sequences are not charged, because the feed must not fail for want of quota. Each leaves
about 100 bytes until the oldest snapshot has passed it. At first `setval` was not charged either,
but a loop of it under a held snapshot [grew the catalog](break-in-review.md) without bound. It is
now charged like any other change, which allows a user about 120,000 calls under one snapshot.

## The quota on temporary rows

Asking the workers for sizes from the gateway would cost a message to each of 3,200 workers, would
lag behind a fast load, and would miss the user's uncommitted tables in other sessions. Instead the
high bits of a temporary table's id name its owner. A worker's tablets (one table's rows in one
slice) are sorted by id, so one user's are a range, and the worker totals that range before it
accepts rows. There is no new state to replicate or to lose in a failover.

## What thousands of tables cost

Measured on 8 workers in a development build, on a busy machine, with 10,000 tables that each have
a `serial` key and one row.

| cause | cure |
| --- | --- |
| Showing each default searched every sequence, and each sequence searched every table. | A map by oid. `\dt` takes 0.35 to 0.6 s. |
| `DROP`, the end of a session and each lease of a sequence decoded every relation. | Dependents are found through the name and use entries. |
| The council searched every entry for each dropped table. | One pass for all of them. |
| A snapshot older than the newest DDL replayed every commit since the horizon. | It undoes from the newest commit. |
| Each slice cloned and examined every tablet for compaction ten times a second: 18% of a core, when idle, on the worker that held all 10,000. | Only tablets that have changed are examined: 3%. |

The first version of the quota added up all of a user's tablets for every batch, under the slices'
locks. With 1,500 sessions of one user making 300 scratch tables a second, that was 36% of a
worker's processor time. Each copy now keeps running totals.

The last three in the table were not suspected beforehand. They showed only in the processor time of
the council and of an idle worker.
