# Cancelled DDL and many window aggregates kept a gateway's thread for good

**How it showed.** A `CREATE TABLE` with thousands of `UNIQUE` constraints never answered after its
timeout. A query with a thousand running `max` calls answered, but its planning went on.

**Cause.** The search for a free name took any error to mean that the name was taken. Once the
statement had been stopped every lookup failed, so it tried all numbers. Any DDL that invents a name
could meet this. DataFusion derives an order from each such window aggregate, and compares all pairs
of orders each time, in one call.

**Fix.** The search passes errors on, and has a checkpoint. A plan whose rows pass through more than
400 aggregates over unbounded frames gets `54001`.

**Test.** `the_search_for_a_free_name_stops` and
`windows_whose_planning_could_not_be_stopped_are_refused`.

**Cost.** That limit, which PostgreSQL does not have.

**A flaw in the fix.** The limit also refused aggregates that give no order, such as a running `sum`
or any `OVER ()`, of which a thousand are planned in under a second. An `avg` of floats is made of
four aggregates, so 101 of them were refused. Now only those that give an order count.

**What is left.** Aggregates over the whole of each partition are slow to plan well within the
limit. Fifty calls of `avg(..) OVER (PARTITION BY ..)` take 2 s, and a hundred over 8 s. A lower
limit would refuse queries that do finish. The cure is to keep DataFusion from deriving the orders.
