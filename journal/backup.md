# How a backup is made

**The problem.** A backup must be one snapshot of everything, taken under load. Other tools must be
able to read it, and it must be restorable into a system of another size. Nothing that a SQL client
can say may touch the server's files.

**Options.**

1. Copy the segments. They are Parquet already, but their columns go by id, they carry old versions
   and commit timestamps, and recent rows are in none of them. Restoring at another size must move
   every row anyway.
2. A query with a file sink. It would bring retries for free, but would put the power to write files
   into plans, one bug away from SQL.
3. A job on the nodes' own channel: a gateway holds the snapshot, and asks a copy of each slice to
   scan it into a file.

**Decision.** The third. A file for each table and slice is the unit of retry: either copy can write
it, under a name of its own, and the gateway moves it into place. So a paused worker that wakes up
late cannot overwrite or duplicate a file. A restore is an ordinary transaction of bulk writes,
which makes it all or nothing without any new mechanism.

The catalog is saved as its raw entries and not as DDL. Views are bound by oid and by old column
names, which DDL cannot express. Roles and comments were then backed up with no further code. The
price is that the format's number must change whenever an entry's does.

**Measured**, in one run of a development build on a 32-core machine that was busy with other work;
20 million rows of four numeric columns, 114.5 MiB as files:

| | seconds |
| --- | --- |
| backup from 8 workers | 0.4 |
| the same, with a worker killed during it | 0.9 |
| restore into 5 workers, one of them killed during it | 4.0 |
| restore into 5 healthy workers | 1.7 |

**What is given up.** The path must be shared by all machines, unless it is in an [object
store](files.md). [Incremental backups](incremental-backup.md) came later. If a worker is lost
during a restore, the whole table is loaded again, since a bulk write can only be undone by
statement. Progress moves a file at a time.
