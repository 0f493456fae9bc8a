# A range lock fetched at once all the rows that others had locked

**How it showed.** One session held 1,000 rows of 2 MB `FOR UPDATE`. Another's `UPDATE`, which
matched none of them, made both workers outgrow their memory.

**Cause.** To test its filter, the request looked all those rows up together, with no limit.

**Fix.** The lookup is limited. If it is too large, the rows are tested a few at a time.

**Test.** `a_range_lock_tests_wide_locked_rows_a_few_at_a_time` in `memory/keyed_rows.rs`. Earlier
tests of range locks had narrow rows.

**Cost.** None for narrow rows. Wide ones are still read whole, which takes time.
