"""Valid queries about a primary key's other columns, or about ties, that the binder refuses."""

import pytest

import lab


@pytest.mark.xfail(strict=True, raises=AssertionError)
@pytest.mark.parametrize(
    "query, expected",
    [
        ("SELECT v FROM t GROUP BY GROUPING SETS ((k), (k, w))", [(2,), (2,)]),
        ("(SELECT k FROM t ORDER BY v) FETCH FIRST 1 ROW WITH TIES", [(1,)]),
    ],
)
def test_the_query_is_answered(query, expected):
    with lab.System(workers=2) as system, system.connect() as client:
        client.execute("CREATE TABLE t (k int PRIMARY KEY, v int, w int)")
        client.execute("INSERT INTO t VALUES (1, 2, 3)")
        assert lab.outcome(client, query) == expected
