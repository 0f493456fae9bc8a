# A batch lost a deadlock to a transaction of one row

**Who found it.** A tester of the real system, which was a model.

**How it showed.** An update of 200,000 rows got `40P01`. The other transaction was older, and had
changed one row by a `UNIQUE` column or by a cascade.

**Cause.** Any wide range or bulk write made a transaction heavy, and of two heavy ones the younger
lost. The test's small transaction went by primary key.

**Fix.** Heavy transactions are ranked by the logarithm of their counts of rows.

**Test.** `a_batch_wins_a_deadlock_against_an_older_writer_of_a_few_rows_in_bulk`.

**Cost.** A delete of whole segments sends one more message.
