"""A grouping spills, whatever its aggregates are."""

import pytest
from lab import System, outcome


# Not strict, since it depends on which buffers are full at the same time.
@pytest.mark.xfail(strict=False, raises=AssertionError)
def test_an_ordered_aggregate_of_many_small_groups_fits_small_workers():
    with System(worker_memory="128MiB", gateway_memory="128MiB") as system:
        client = system.connect()
        client.execute("CREATE TABLE t (k int PRIMARY KEY, v int)")
        client.execute("INSERT INTO t SELECT n, 1 FROM generate_series(1, 300000) n")
        firsts = "SELECT (array_agg(v ORDER BY k % 5 DESC, v))[1] AS first FROM t GROUP BY k"
        assert outcome(client, f"SELECT sum(first) FROM ({firsts}) s") == [(300000,)]
