"""A correlated recursion with a join is taken to end, so its limit waits for all its rows."""

import lab
import pytest


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_a_limit_ends_a_correlated_recursion():
    with lab.System(workers=2) as system, system.connect() as client:
        client.execute("CREATE TABLE t AS SELECT 1 AS a")
        client.execute("SET statement_timeout = '2s'")
        query = (
            "SELECT (WITH RECURSIVE r (n) AS (SELECT a UNION ALL"
            " SELECT u.a FROM r JOIN t u ON u.a = n) SELECT n FROM r LIMIT 1) FROM t"
        )
        assert lab.outcome(client, query) == [(1,)]


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_a_correlated_limit_ends_a_recursion_with_a_condition():
    with lab.System(workers=2) as system, system.connect() as client:
        client.execute("CREATE TABLE t AS SELECT 3 AS a")
        client.execute("SET statement_timeout = '2s'")
        query = (
            "WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n > 0)"
            " SELECT (SELECT n FROM r WHERE n > a LIMIT 1) FROM t"
        )
        assert lab.outcome(client, query) == [(4,)]


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_a_limit_ends_a_recursion_with_a_join_beneath_a_lateral_subquery():
    with lab.System(workers=2) as system, system.connect() as client:
        client.execute("CREATE TABLE t AS SELECT 1 AS a")
        client.execute("SET statement_timeout = '2s'")
        query = (
            "WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT a FROM r JOIN t ON a = n)"
            " SELECT a FROM r, LATERAL (SELECT a FROM t WHERE a >= n ORDER BY a LIMIT 1) z LIMIT 1"
        )
        assert lab.outcome(client, query) == [(1,)]
