# A query that read no table sent its rows again when it was retried for memory

**How it showed.** A `UNION ALL` of three rows and a large join of two series gave 11, 12, 13, 11,
12, 13, sometimes with no error after them.

**Cause.** The rows of such a query are sent with no record of them, since no worker can be lost.
But a query is also run again when it gets `53200`.

**Fix.** No attempt follows one that has sent a row without a record. The client gets the error.

**Test.** `a_query_of_no_table_sends_no_row_twice_when_memory_is_short`, in `crates/query`.

**Cost.** Such a query gets `53200` where a second attempt might have found room.
