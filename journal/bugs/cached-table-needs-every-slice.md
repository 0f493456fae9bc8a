# With two down, a query was refused although it named only rows on healthy workers

**How it showed.** A lookup of one row of a small table, beside a large one, got `58000`. Each half
was answered alone.

**Cause.** The gateway fetches the whole of a small table for its cache, and passed on the error.

**Fix.** If a worker that the fetch needs is suspect, or the fetch fails for lack of one, the
fragment runs as it was written.

**Test.** `with_two_down_a_query_needs_only_the_rows_of_a_small_table_that_it_names`.

**Cost.** None. The check of a foreign key after a bulk insert still reads every slice of the child,
and so is still refused with two down.
