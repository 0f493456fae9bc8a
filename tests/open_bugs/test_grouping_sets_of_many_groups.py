"""Grouping sets with more groups than fit in memory are refused, where they should spill."""

import pytest
from lab import System, outcome


@pytest.mark.xfail(strict=False, reason="it gets 53200")
def test_a_cube_of_long_keys_spills():
    with System(workers=2, worker_memory="128MiB") as system:
        client = system.connect()
        client.execute("CREATE TABLE t (k int PRIMARY KEY, a text, b text, c text)")
        values = "n, md5(n::text), 'b' || n % 1000, repeat(md5((n % 50000)::text), 4)"
        client.execute(f"INSERT INTO t SELECT {values} FROM generate_series(1, 500000) n")
        query = "SELECT count(*) FROM (SELECT 1 FROM t GROUP BY CUBE (a, b, c)) s"
        assert outcome(client, query) == [(2101001,)]
