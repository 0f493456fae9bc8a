"""A grouping spills, whatever its keys are."""

import pytest
from lab import System, outcome


# Not strict, since it depends on which buffers are full at the same time.
@pytest.mark.xfail(strict=False, raises=AssertionError)
def test_a_grouping_by_many_small_arrays_of_texts_fits_small_workers():
    with System(worker_memory="128MiB", gateway_memory="128MiB") as system:
        client = system.connect()
        client.execute("CREATE TABLE t (k int PRIMARY KEY, tags text[])")
        tags = "ARRAY['long long text ' || n % 50000, 'x']"
        client.execute(f"INSERT INTO t SELECT n, {tags} FROM generate_series(1, 300000) n")
        assert outcome(client, "SELECT count(DISTINCT tags) FROM t") == [(50000,)]
