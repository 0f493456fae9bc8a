# Reading must not stop the feed

**Problem.** After a bulk write, every read of a transaction took a shared range lock, so that the
nightly batch would commit at its first try. An analyst with only `SELECT` on `sales` got the same
lock from `INSERT INTO totals SELECT .. FROM sales`, and kept it until her transaction ended. With
such a transaction left open for 4 s, an insert into the source that was sent 1.5 s into it took
2,560 ms. Dropping the lock is not enough: the source changes all the time, so such a transaction,
which we call a *fill*, would always fail its validation. The tests had missed it because all their
batches ran as the administrator.

**The idea.** The fill read its source as of its snapshot, so that is its only possible place in the
serial order. It may commit with that timestamp, which we call *backdating*, unless a transaction
that is ordered later has already used the table that it writes. The hard part is knowing that,
cheaply and through failures. Only the last of these options was built, and the others were ruled
out by reasoning.

| where reads are recorded | why not, or why |
| --- | --- |
| a timestamp cache on each worker | It is lost in a failover, so fills would fail with it. Either copy serves reads, and a gateway's table cache reaches neither. |
| the slices' logs, or the council's | Every dashboard query would wait for a disk. |
| each gateway, asked at commit | It is free for readers, but the death of any of 400 gateways during a long fill would fail it. |
| a reservation in the council's log, and each gateway only for the time before it | **Chosen.** A reader pays one look-up in memory, unless it wants a reserved table. |

A fill reserves the table that it writes. If it has read nothing yet, it moves its snapshot past
that reservation, and then depends on no gateway but its own. If it reserves later, it at once asks
the gateways, in the background, whether anybody has used the table. It asks only those to which the
leader has given a timestamp since its snapshot.

**The late reader.** Consider a reader whose snapshot lies between the fill's snapshot and its
commit, and who first looks at the target after that commit. It has seen sales that the fill
missed, so it must see the fill's rows. Failing the fill for every such open snapshot would fail
it always, and readers must not fail. So the rows really are stamped with the old timestamp, and
storage needed no change. A catalog change has two timestamps: conflicts go by when it was decided,
and visibility by the snapshot. A late reader that has planned with the old entry takes the new one,
and its statement is run again.

**A writer is ordered at its commit.** A transaction that read the target long ago, and commits a
change to the source now, is ordered now. Every proposal to commit therefore names the tables that
the transaction used. One that validated its reads at a timestamp which a backdated commit has since
passed is refused.

**Listing the catalog is a use too**, if the fill changes what they show. Leaving them out would
keep `\dt` from ever failing a fill, but a reader could then see a later sale beside a table that
the fill had already dropped. `TRUNCATE`, `REFRESH` and plain row changes are not affected by
listings.

**What went wrong on the way.**

- A fill whose reads are overwritten keeps its snapshot even when it takes further range locks. The
  first version required only its *exclusive* ranges to be unchanged. In seed 127 of the simulator's
  first 300, it inserted keys that another had deleted since the snapshot, and then read each twice.
  Ranges of any table that it writes must now be unchanged.
- Locking a newer row moves a snapshot to that row's commit timestamp. Two commits must not share
  one, so such a transaction takes a fresh timestamp before its first plain read.
- Reading the privilege rules showed another way to lock with only `SELECT`: a `MERGE` whose every
  arm is `DO NOTHING`. It now needs `UPDATE`.

**Measured.** The same insert took 3.7 ms, and the fill committed. The simulator's workload `Fills`
has fills with shared and unshared targets, late readers, and writers that read the target. An
unshared fill must succeed through every tolerated fault. 1,500 seeds passed. The planted bug
`HideReads` failed 52 seeds of 200, but none of those failures concerned a table's rows: fills that
share a target mostly fail each other first. With a program that has one fill and one reader, it
fails 71, and 26 of those concern the rows. The cost to dashboards was not measured.

**What remains.**

- Use is recorded for whole tables. Two fills of different rows of one table conflict.
- If a gateway dies between a fill's snapshot and a later reservation, the fill gets `40001`.
- A transaction that changes the catalog and cannot be backdated falls back on forward validation,
  which costs a writer of its source one trip to the council.
- `CREATE TABLE AS` was not validated at all. It now [reserves the new
  name](bugs/new-table-found-missing.md).
