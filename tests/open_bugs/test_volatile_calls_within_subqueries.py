"""A correlated subquery makes all its volatile calls again for each outer row."""

import pytest

import lab


@pytest.mark.xfail(strict=True, raises=AssertionError)
@pytest.mark.parametrize(
    "source",
    [
        pytest.param("SELECT nextval('s') FROM t WHERE k = 1", id="over a table"),
        pytest.param("SELECT nextval('s') FROM generate_series(1, 2)", id="over a series"),
    ],
)
def test_an_uncorrelated_part_draws_for_each_outer_row(source):
    with lab.System(workers=2) as system, system.connect() as client:
        client.execute("CREATE SEQUENCE s; CREATE TABLE t AS SELECT generate_series(1, 3) k")
        drawn = f"SELECT max(n) FROM ({source}) v (n) WHERE k > 0"
        assert lab.outcome(client, f"SELECT count(DISTINCT ({drawn})) FROM t") == [(3,)]


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_a_list_draws_for_each_row_whose_columns_are_set_together():
    with lab.System(workers=2) as system, system.connect() as client:
        client.execute("CREATE SEQUENCE s; CREATE TABLE t AS SELECT generate_series(1, 3) a, 0 b")
        drawn = "SELECT n, n FROM (SELECT nextval('s') n) v WHERE a > 0"
        client.execute(f"UPDATE t SET (a, b) = ({drawn})")
        assert lab.outcome(client, "SELECT count(DISTINCT b) FROM t") == [(3,)]


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_a_row_that_is_rejected_has_its_effects():
    with lab.System(workers=2) as system, system.connect() as client:
        client.execute("CREATE SEQUENCE s; CREATE TABLE t AS SELECT 2 k")
        rows = "VALUES (1, setval('s', 50)), ((SELECT k FROM t), nextval('s'))"
        assert lab.outcome(client, f"SELECT n FROM ({rows}) v (a, n) WHERE a = 2") == [(51,)]
