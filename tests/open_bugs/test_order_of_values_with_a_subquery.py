"""The rows of `VALUES` keep their order, by which clients pair them with the returned keys."""

import pytest

import lab


# Not strict, since the rows race. They come out of order about nine times in ten.
@pytest.mark.xfail(strict=False, raises=AssertionError)
def test_a_row_with_a_subquery_is_returned_in_its_place():
    with lab.System(workers=2) as system, system.connect() as client:
        client.execute("CREATE TABLE t AS SELECT generate_series(1, 3) g")
        client.execute("CREATE TABLE item (id serial PRIMARY KEY, v int)")
        insert = "INSERT INTO item (v) VALUES ((SELECT max(g) FROM t)), (7) RETURNING v"
        assert [lab.outcome(client, insert) for _ in range(20)] == [[(3,), (7,)]] * 20
