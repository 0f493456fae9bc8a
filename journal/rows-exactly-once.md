# Each row once, when a worker dies after rows have been sent

**The problem.** A client may have read half of a result when a worker dies. The query can be run
again at its snapshot, but the rows come in another order: tasks race, and the two copies of a slice
may be at different points of a flush.

**Options.**

1. *Skip as many rows as were sent.* That needs a fixed order, which means sorting every result or
   running its tasks in lockstep.
2. *Send nothing until the result is complete.* Always right, but a cursor over a large table would
   wait for the whole scan and fill the gateway's disk, although its client may want ten rows.
3. *Remember a hash of each row sent, and skip one matching row of the next attempt for each.* Order
   no longer matters, and a sorted result stays sorted. But the second run must give the same rows,
   and memory grows with the result.

We use the third where the plan's rows depend only on the snapshot: scans, filters, joins, unions
and whole sorts. Hashes have 128 bits; with 64, the chance that a result of 100 million rows has a
collision would be about one in 4,000. Everything else takes the second way. That costs little for
aggregates and limits, which give their rows at the end or give few. The two combine: past 16
million hashes, or when the memory pool refuses more, the rest of the result is spooled, and a
failure then needs only the hashes already kept. The first 4,096 rows are always held back, so short
results are never hashed.

If a later attempt ends without having met every hash, the client gets an internal error, not a
short result.

**Failure after failure.** With a worker killed every second or two, a result of 6 s never ended:
each attempt had to get past all the rows already sent, at the client's pace, before the next
failure. So after two failures the gateway takes each task's rows as fast as they come, into a
spool, and uses none before it has them all. A further failure then costs only the task that it
struck. Under the same faults (`bench faults --seed 25 --faults rolling-replace --duration 150s
--batch-rows 2000000`) 14 such results were read to their end in 150 s. A plan whose workers
exchange rows is spooled too, but still starts again as a whole.

Writes are another matter: see [the batch](batch-beside-the-feed.md).
