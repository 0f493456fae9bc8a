# A grouping by wide keys got `53200`, alone on the system

**How it showed.** On workers of 128 MiB, `SELECT DISTINCT note` over 400,000 texts of half a
kilobyte failed. It was first taken for [a sort that did not
spill](sort-with-a-limit-does-not-spill.md), since the query had an `ORDER BY` and an `OFFSET`.

**Cause.** The frugal attempt did spill. But merging the runs takes several batches of each, a batch
had 8,192 rows however wide, and an operator then has only an eighth of the pool.

**Fix.** In a frugal attempt a grouping's batches are sized by bytes, [as a sort's
are](sort-leaves-no-memory-for-a-window.md).

**Test.** `a_grouping_by_wide_keys_spills`. The groupings in earlier tests had short keys.

**Cost.** A frugal grouping works in smaller batches. Other attempts are unchanged.

**Ordered aggregates.** `array_agg` with an `ORDER BY` of its own still got `53200` on such workers
if there were 300,000 groups. Its rows were narrow, so its batches stayed whole, but each group has
an accumulator of several hundred bytes. A frugal grouping now takes a row for at least 256 bytes.
The test is `an_ordered_aggregate_of_many_small_groups_spills`. Such queries are the slowest in
`differential --little-memory`. One took 61 s on three busy cores, so they can reach that command's
limit of 120 s without any hang.

**On a busy machine.** The first test still failed now and then. The frugal attempt's shuffle sent
batches of 4,096 rows, which were 2 MB each, and several wait for each reader. If some worker was
slow, they all filled at once. A frugal shuffle now sends its smallest batches, of 256 rows among
four workers, and so more messages. With one worker paused for 150 ms in every 250, the test's query
failed 7 times in 69 before, and never in 65 after. On overloaded cores it was 10 in 77 before, and
none in 71 after. No test fails every time without this. Giving each reader's queue less of the pool
was tried too, and still failed once in 47.

**Grouping sets.** `CUBE` of long keys still got `53200`. One batch gave DataFusion's partial
aggregate a group for each of its sets, and sizing its batches did not help. [Our own
grouping](../own-grouping.md) takes one set at a time, spills by hashing so that it merges no runs,
and gives small batches that share no buffer. The test is `a_cube_of_long_keys_spills`.

**Arrays of texts** were refused for [another reason](each-array-takes-a-buffer.md).
