# A burst of joins filled the workers with cached broadcasts, for good

**Found by** an independent review of the system under stress, by a model.

**How it showed.** Three seconds of one join with changing values took workers of 256 MiB from 20
MiB to 271. They stayed there when idle, and other queries got `53200`.

**Cause.** A broadcast that had been used within 5 s was kept whatever the budget, so that the task
for which it came would find it. Only the next insertion evicted anything.

**Fix.** The cache never passes its budget. A sender pins its broadcasts under handles of its query
until the task has begun, and the cache finds a pinned or running one through a weak reference. The
task registry drops the pins of a query that has ended.

**What was rejected.** A timer would empty the idle worker, but not bound a burst. A strict budget
without pins could evict a broadcast again and again before its task arrived.

**Test.** `a_burst_leaves_no_more_than_the_budget_and_what_is_still_held`. No test had sent more
broadcasts than fit.

**Cost.** One more message for each broadcast of a task that met a miss. A broadcast that is larger
than the whole cache is sent for every query.
