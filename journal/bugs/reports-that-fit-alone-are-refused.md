# Reports that fit alone got `53200` when several ran together

**How it showed.** Of twelve large groupings at once on workers of 128 MiB, six were refused.

**Cause.** A query was run again only if it needed under a quarter of the node, although alone it
may have over half.

**Fix.** No threshold can tell, so a query that runs out of memory is always tried alone before it
is refused.

**Test.** `reports_that_fit_one_at_a_time_wait_for_each_other`.

**Cost.** A query that can never fit runs once more, and first waits for its user's other large
queries.
