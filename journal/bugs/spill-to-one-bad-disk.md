# A query failed because it could not spill on one worker

**How it showed.** One worker's disk had less than twice `disk_reserve` free, or gave errors. A
query that had to spill there got `53100` or `58030`, although the other copies had room.

**Cause.** The error was the statement's own, so the gateway tried no other worker.

**Fix.** It now counts against the worker, and the query goes on as if that worker had been lost. A
second such failure in one cluster goes to the client, since the query may be what fills the disks.

**Test.** `a_query_that_cannot_spill_on_one_worker_runs_on_the_others`.

**Cost.** A query that fits on no disk runs again before it fails, at most once for each cluster.
The failures of tasks have a new encoding.
