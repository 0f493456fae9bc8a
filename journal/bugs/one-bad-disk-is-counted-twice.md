# One worker that could not spill was counted as two

**Found by** an independent review of the system under stress, by a model.

**How it showed.** A query got `58030` with one such worker among 36, or among four if a peer of
that worker restarted meanwhile.

**Cause.** The test for a second bad disk in a cluster did not leave out the worker itself. A query
returned to that worker once its peer had failed as often. An intermediate aggregator did so at
once, since it was not told of the query's failures.

**Fix.** Only another worker is a second. Aggregators get the failures together with the copies. If
the same worker fails again, the query waits up to 20 s for its slices to have other copies. It
bears eight such failures.

**Test.** `a_worker_that_cannot_spill_is_not_counted_twice_when_its_peer_restarts`. The earlier test
had no second fault, and no aggregators.

**Cost.** A query that needs a bad disk, because the other copy is down for good, is refused 20 s
later than it was.
