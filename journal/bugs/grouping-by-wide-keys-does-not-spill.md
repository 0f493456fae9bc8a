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

**What is left.** `array_agg` with an `ORDER BY` of its own still gets `53200` on such workers if
there are 300,000 groups, as it did before. DataFusion gives each group an accumulator, which
probably holds more than it reports, but that has not been confirmed. Such queries are also the
slowest in `differential --little-memory`. One took 61 s on three busy cores, so they can reach that
command's limit of 120 s without any hang.
