"""The time to plan aggregates over whole partitions grows with the cube of their number."""

import pytest
from lab import System, outcome


@pytest.mark.xfail(strict=False, reason="planning outlasts the timeout")
def test_many_averages_over_a_partition_are_planned():
    with System(workers=2) as system:
        client = system.connect()
        client.execute("CREATE TABLE t AS SELECT n::float8, n % 3 g FROM generate_series(1, 20) n")
        client.execute("SET statement_timeout = '5s'")
        calls = ", ".join(f"avg(n + {nth}) OVER (PARTITION BY g)" for nth in range(100))
        assert isinstance(outcome(client, f"SELECT {calls} FROM t"), list)
