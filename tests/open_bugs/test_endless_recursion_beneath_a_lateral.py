"""A recursion with a condition is taken to end, so a subquery waits for all its rows."""

import pytest

import lab


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_a_limit_ends_a_recursion_beneath_a_lateral_subquery():
    with lab.System(workers=2) as system, system.connect() as client:
        client.execute("SET statement_timeout = '2s'")
        query = (
            "WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n > 0) "
            "SELECT e FROM r, LATERAL (VALUES (n), (0)) v (e) LIMIT 3"
        )
        assert lab.outcome(client, query) == [(1,), (0,), (2,)]


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_a_limit_ends_a_correlated_recursion():
    with lab.System(workers=2) as system, system.connect() as client:
        client.execute("CREATE TABLE t AS SELECT 1 AS a")
        client.execute("SET statement_timeout = '2s'")
        query = (
            "SELECT (WITH RECURSIVE r (n) AS (SELECT a UNION ALL SELECT n + 1 FROM r WHERE n > 0)"
            " SELECT n FROM r LIMIT 1) FROM t"
        )
        assert lab.outcome(client, query) == [(1,)]
