"""Rare queries whose outcome differs from that in PostgreSQL 15, or from the promised refusal."""

import lab
import pytest

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError)


@pytest.fixture(scope="module")
def client():
    with lab.System(workers=2) as system, system.connect() as connection:
        connection.execute("CREATE TABLE t AS SELECT generate_series(1, 20) n")
        yield connection


def test_a_key_that_calls_a_function_is_matched_with_its_body(client):
    client.execute("CREATE FUNCTION half(x int) RETURNS int LANGUAGE sql AS 'SELECT x / 2'")
    query = "SELECT n / 2 + 1 FROM t WHERE n = 4 GROUP BY half(n), ROLLUP (n / 2)"
    assert lab.outcome(client, query) == [(3,), (3,)]


@pytest.mark.parametrize(
    "readers",
    [
        "w a, w b WHERE a.c::int = 1",
        "w a LEFT JOIN w b ON b.c::int = 1",
        "(SELECT c::int i FROM w) a, w b WHERE a.i = 1",
    ],
)
def test_a_with_query_that_is_named_twice_protects_a_cast(client, readers):
    client.execute("CREATE TABLE IF NOT EXISTS code (n, c) AS VALUES (1, '1'), (99, 'x')")
    query = f"WITH w AS (SELECT c FROM code JOIN t USING (n)) SELECT count(b.c) FROM {readers}"
    assert lab.outcome(client, query) == [(1,)]


def test_a_table_as_a_type_is_called_unsupported(client):
    assert lab.outcome(client, "CREATE TABLE u (whole t)") == "0A000"


def test_grouping_sets_may_have_a_column_both_bare_and_cast(client):
    query = "SELECT n FROM t GROUP BY ROLLUP (n, n::numeric) HAVING n IN (SELECT 20.0)"
    assert lab.outcome(client, query) == [(20,)]
