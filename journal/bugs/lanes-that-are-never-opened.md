# A shuffle wrote to disk the rows that nobody would read

**How it showed.** A join of 770 MB with a side that proved to have almost no rows spilled 566 MiB
among six workers. With a few rows on every worker, it spilled nothing.

**Cause.** A task whose hash table is empty ends without asking for the other side. Only a lane that
had been asked for a page was abandoned, so the producers kept its rows until the query ended.

**Fix.** A task that ends abandons the lanes that it never opened. So does a spreading relay that
loses its last reader. Spooled exchanges still keep everything, for replacements.

**Test.** `rows_are_not_spilled_for_tasks_that_have_ended_without_reading_them`, a system test.

**Cost.** One small message for each such lane.
