"""Each window that is ordered by `IN` of a subquery makes the query much slower."""

import pytest
from lab import System, outcome


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="it outlasts the timeout")
def test_seventy_windows_may_be_ordered_by_a_subquery():
    with System(workers=2) as system:
        client = system.connect()
        client.execute("CREATE TABLE t AS SELECT a, a % 3 AS g FROM generate_series(1, 20) a")
        client.execute("SET statement_timeout = '10s'")
        window = "OVER (ORDER BY a IN (SELECT g FROM t))"
        calls = ", ".join(f"avg(a + {n}) {window}" for n in range(70))
        rows = outcome(client, f"SELECT {calls} FROM t")
        assert isinstance(rows, list) and len(rows) == 20, rows
