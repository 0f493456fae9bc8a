# The batch: what it locks, and what it does again

## Locking only what the source can match

**The problem.** `UPDATE stock .. FROM delivery` says nothing about which stock rows it wants, so it locked them all, and every
basket waited for a delivery to one store.

| way | why not, or why |
| --- | --- |
| claim each key as the workers meet it | a lock-table entry for each of billions of rows; and a row that changed before its claim means starting over |
| take no lock, and check at commit | the feed always wins, and the batch never commits |
| stage the source, and lock its keys | exact for any source, but writes every source row twice |
| lock the source, survey its join keys, and lock by what was found | **chosen** |

The survey does not run the source itself, which may be costly, or call `random()`. It follows each key down through joins,
groupings and filters to a part of the plan that gives the same rows at every run, and takes that part's values. They are a superset.
The result is added to the table's *scan*, and the lock is derived from the scan as before. So nothing is read that is not locked,
and serializability rests on no new argument.

**What remains.** A filter tests each column by itself, so it is exact only for one column with up to 4,096 values, or for keys
without gaps. A filter of hashed keys would be closer, but two of them could not be told to be disjoint.

## A receipt's lock beside a week's

**The problem.** In the first run at full size the merge of summaries took 1.7 s, where 0.1 s is usual, and two feed transactions got
`40P01`. Each was deleting one of today's receipts, under a range lock on its store and number. The batch wanted last week's days. The
two filters test different columns, so they could not be told apart: the batch waited for the deletion, which was waiting for `stock`.
Worse, any range made its owner *heavy*, so an older deletion would have won that deadlock against the batch.

| way | why not, or why |
| --- | --- |
| read the receipt without a lock, then lock its keys | two changes to one receipt would abort, where now they queue |
| judge every pair of ranges by their rows | a scan for each pair, and two batches would deadlock late instead of waiting early |
| judge by rows only where one range names a few distribution keys | **chosen**: it is one look in the key index |

Every write already has to keep out of others' ranges, so if no row lies in both when the second is granted, none can come to. Such a
narrow range no longer makes a transaction heavy.

## Redoing one task

**The problem.** Undo goes by statement number within a slice. It cannot tell one producer's rows from another's, so the loss of any
worker made the statement start over.

When the planner can see that every task writes only to the slices that it reads, there is nothing to tell apart. The statement is
undone on the lost task's slices, which from then on refuse its old grant, and the other copies run the same physical plan under a
new one. The remaining tasks never stop. This covers `UPDATE` and `DELETE`, alone or joined to a table that is distributed alike or
small, and `INSERT .. SELECT` and `MERGE` between tables that are distributed alike.

**What remains.** A plan with an exchange, and a statement that stages its rows, still start over, though their transaction does not.
