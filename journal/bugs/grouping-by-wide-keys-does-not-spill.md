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
