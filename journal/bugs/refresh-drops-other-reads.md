# A refresh stopped the validation of its transaction's other reads

**Who found it.** An independent review of transactions, by a model.

**How it showed.** In two ways, each of which let write skew commit under default settings. A job
locked a row by key in storage that a `TRUNCATE` had replaced, and then refreshed a view of that
table. Or it inserted rows in bulk, refreshed any view, and rolled back to a savepoint.

**Cause.** A read of a source removed the table's catalog entry from those that the transaction
relied on, unless a list of other uses had the table. Key locks were not on the list. In the second
case all reads still counted as the view's, since `ROLLBACK TO` starts no statement, and so did the
keys that the insert had found vacant.

**Fix.** No reliance is removed any more. [Each check](../binding-reads.md) works out which entries
may get new storage, and every lock counts against that. What an insert has learned is always a
plain read.

**Test.** `a_refresh_leaves_the_other_reads_of_its_transaction_validated`.

**Cost.** Every writer keeps the set of tables that it has locked. Not measured.
