# An old sample made a purge outgrow the undo budget

**Who found it.** An independent review of bulk writes, by a model.

**How it showed.** A gateway counted an empty table, and another loaded 3 million rows. A `DELETE`
by range through the first got `53400`.

**Cause.** Whole segments were not deleted from a table that seemed to have under 4,096 rows, by a
sample of any age. The test had one gateway.

**Fix.** The size is no longer asked. Even a sample of a second ago can be from before a load's
commit.

**Test.** `a_gateway_that_saw_the_table_empty_deletes_its_segments_whole`.

**Cost.** A bulk `DELETE` from a small table takes one more round of logged requests. Not measured.
