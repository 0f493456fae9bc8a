"""A correlated subquery makes all its volatile calls again for each outer row."""

import pytest

import lab


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_grouping_sets_draw_for_each_outer_row():
    with lab.System(workers=2) as system, system.connect() as client:
        client.execute("CREATE SEQUENCE s; CREATE TABLE t AS SELECT generate_series(1, 3) k")
        source = "SELECT max(nextval('s')) FROM t GROUP BY ROLLUP (k)"
        drawn = f"SELECT max(n) FROM ({source}) v (n) WHERE k > 0"
        assert lab.outcome(client, f"SELECT count(DISTINCT ({drawn})) FROM t") == [(3,)]


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_a_lateral_subquery_that_only_selects_an_outer_column_draws_for_each_row():
    with lab.System(workers=2) as system, system.connect() as client:
        client.execute("CREATE SEQUENCE s; CREATE TABLE t AS SELECT generate_series(1, 3) k")
        drawn = "LATERAL (SELECT n, k FROM (SELECT nextval('s')) v (n) OFFSET 0) l"
        assert lab.outcome(client, f"SELECT count(DISTINCT n) FROM t, {drawn}") == [(3,)]
