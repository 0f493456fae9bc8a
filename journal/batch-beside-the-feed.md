# The batch: what it locks, and what it does again

## Locking only what the source can match

**The problem.** `UPDATE stock .. FROM delivery` says nothing about which stock rows it wants, so it
locked them all, and every basket waited for a delivery to one store.

| way | why not, or why |
| --- | --- |
| lock each key as the workers meet it | a lock-table entry for each of billions of rows; and a row that changed before it was locked means starting over |
| take no lock, and validate at commit | the feed always wins, and the batch never commits |
| stage the source, and lock its keys | exact for any source, but writes every source row twice |
| lock the source, collect its join keys, and lock only the rows that they can match | **chosen** |

The query that collects the keys does not run the source itself, which may be costly, or call
`random()`. It follows each key down through joins, groupings and filters to a part of the plan that
gives the same rows at every run, and takes that part's values. They are a superset of the real
keys. The result is added to the table's *scan*, and the lock is derived from the scan as before. So
nothing is read that is not locked, and serializability rests on no new argument.

**What remains.** A filter tests each column by itself, so it is exact only for one column with up
to 4,096 values, or for keys without gaps. A filter of hashed keys would be closer, but nobody could
prove that two such filters are disjoint.

## A receipt's lock beside a week's

**The problem.** In the first run at full size the merge of summaries took 1.7 s, where 0.1 s is
usual, and two feed transactions got `40P01`. Each was deleting one of today's receipts, under a
range lock on its store and number. The batch wanted last week's days. The two filters test
different columns, so they could not be shown to be disjoint. The batch waited for the deletion,
which was waiting for `stock`. Worse, any range lock marked its owner as *heavy*, which the deadlock
detector avoids aborting, so an older deletion would have won that deadlock against the batch.

| way | why not, or why |
| --- | --- |
| read the receipt without a lock, then lock its keys | two changes to one receipt would abort, where now they queue |
| compare every pair of range locks by the rows that they cover | a scan for each pair, and two batches would deadlock late instead of waiting early |
| compare by rows only where one range names a few distribution keys | **chosen**: it is one look in the key index |

Every write already has to keep out of others' ranges, so if no row lies in both when the second is
granted, no row can come to lie in both later. Such a narrow range no longer makes a transaction
heavy.

## Redoing one task

**The problem.** A slice undoes changes by statement number. It cannot tell one task's rows from
another's, so the loss of any worker made the statement start over.

When the planner can see that every task writes only to the slices that it reads, there is nothing
to tell apart. The statement is undone on the lost task's slices, which from then on refuse that
attempt's writes, and the other copies run the same physical plan as a new attempt. The remaining
tasks never stop. This covers `UPDATE` and `DELETE`, alone or joined to a table that is distributed
alike or small, and `INSERT .. SELECT` and `MERGE` between tables that are distributed alike.

**What remains.** A plan with an exchange, and a statement that stages its rows, still start over,
though their transaction does not.
