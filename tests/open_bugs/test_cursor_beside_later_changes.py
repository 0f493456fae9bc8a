"""In two cases PostgreSQL's cursor heeds what its transaction changes after `DECLARE`."""

import pytest

import lab


@pytest.mark.xfail(strict=True, raises=AssertionError)
@pytest.mark.parametrize(
    "query, expected", [("SELECT v FROM t FOR UPDATE", [(2,)]), ("SELECT total()", [(11,)])]
)
def test_a_cursor_heeds_a_later_update(query, expected):
    with lab.System(workers=2) as system, system.connect() as client:
        client.execute("CREATE TABLE t (k int PRIMARY KEY, v int)")
        client.execute("INSERT INTO t VALUES (1, 1), (2, 2)")
        client.execute("CREATE FUNCTION total() RETURNS bigint RETURN (SELECT sum(v) FROM t)")
        client.execute(f"BEGIN; DECLARE c CURSOR FOR {query}; UPDATE t SET v = 9 WHERE k = 1")
        assert lab.outcome(client, "FETCH ALL c") == expected


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_a_cursor_ignores_a_change_that_leaves_its_locked_rows_alone():
    change = "SAVEPOINT s; UPDATE t SET v = 9; ROLLBACK TO s"
    with lab.System(workers=2) as system, system.connect() as client:
        client.execute("CREATE TABLE t AS SELECT 1 k, 1 v; CREATE TABLE u AS SELECT 1 k, 2 w")
        query = "SELECT v, w FROM t JOIN u USING (k) FOR UPDATE OF t"
        client.execute(f"BEGIN; DECLARE c CURSOR FOR {query}; {change}")
        assert lab.outcome(client, "FETCH ALL c") == [(1, 2)]
