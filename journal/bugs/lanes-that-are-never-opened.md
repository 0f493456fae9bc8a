# A shuffle wrote to disk the rows that nobody would read

**How it showed.** A join of 770 MB with a side that proved to have almost no rows spilled 566 MiB
among six workers. With a few rows on every worker, it spilled nothing.

**Cause.** A task whose hash table is empty ends without asking for the other side. Only a lane that
had been asked for a page was abandoned, so the producers kept its rows until the query ended.

**Fix.** A task that ends abandons the lanes that it never opened. So does a spreading relay that
loses its last reader. Spooled exchanges still keep everything, for replacements.

**Test.** `rows_are_not_spilled_for_tasks_that_have_ended_without_reading_them`, a system test.

**Cost.** One small message for each such lane.

## Abandoned lanes were still written

**Found by** that test, which failed once in CI with 26 MB spilled, at a load average of 370.

**Wrong guesses.** 26 MB is about one lane, so an `Abandon` seemed to have been lost. But the
gateway reads nothing until every task is installed, so none can come early. The test's wait for
idle nodes was suspected too, but the failed system's logs show a run of only 5 s.

**Cause.** The lanes had been abandoned. But a producer put each page on its shelf before it asked
whether anybody wanted it. It also worked two pages ahead for every lane, abandoned or not, so the
one live lane had eight waiting, which is more than the shelf keeps in memory. Whenever the reader
was slower than the producers, every lane's pages therefore went to the file. On an idle machine the
test wrote 16 MB, just under its limit of 20. A client that paused for 30 ms after each 1,000 rows
made that up to 26 MB.

**Fix.** A page that no open lane wants is dropped before the shelf. Only open lanes count towards
working ahead, and a task with one reader left keeps its pages in memory. The same query now writes
nothing, at either pace.

**Test.** `the_pages_of_an_abandoned_lane_are_not_written_to_disk` and
`a_task_keeps_pages_ready_only_for_the_readers_that_are_left`, which have no timing. The system test
is unchanged.

**Cost.** A producer takes its outlet's lock once more for each page.
