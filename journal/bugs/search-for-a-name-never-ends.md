# Cancelled DDL and many window aggregates kept a gateway's thread for good

**How it showed.** A `CREATE TABLE` with thousands of `UNIQUE` constraints never answered after its
timeout. A query with a thousand running `max` calls answered, but its planning went on.

**Cause.** The search for a free name took any error to mean that the name was taken. Once the
statement had been stopped every lookup failed, so it tried all numbers. Any DDL that invents a name
could meet this. DataFusion derives an order from each such window aggregate, and compares all pairs
of orders each time, in one call.

**Fix.** The search passes errors on, and has a checkpoint. If rows pass through over 200 window
aggregates that give an order, those are computed 32 at a time. The answers of each step pass
through a function that DataFusion knows nothing of, so it forgets their orders. The steps share one
sort, and so see peers in the same order.

**Test.** `the_search_for_a_free_name_stops` and `hundreds_of_window_aggregates_are_planned`.

**Cost.** Each step carries the answers of those before it, so planning still takes time and memory
in the square of the calls. It can be stopped. In a debug build 450 calls take half a second and
1,600 take 5 s, and 4,500 get `53200` on a gateway of 1 GiB.

The steps also hold those answers in memory, so they get `53200` for a smaller partition than one
node would. They began at 33 calls at first, and then 34 calls over partitions of 57,000 rows were
refused on workers of 128 MiB, which had answered 70.

**A failed attempt.** At first a plan with more than 400 such aggregates got `54001`. That refused
queries which had been answered, and left others slow to plan well within the limit: a hundred calls
of `avg(..) OVER (PARTITION BY ..)` took over 8 s.
