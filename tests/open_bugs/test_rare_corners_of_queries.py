"""Rare queries whose outcome differs from that in PostgreSQL 15, or from the promised refusal."""

import lab
import pytest

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError)


@pytest.fixture(scope="module")
def client():
    with lab.System(workers=2) as system, system.connect() as connection:
        connection.execute("CREATE TABLE t AS SELECT generate_series(1, 20) n")
        yield connection


@pytest.mark.parametrize(
    "query",
    [
        "SELECT * FROM (SELECT n, nextval('s') FROM t LIMIT ALL) z WHERE n > 8",
        "SELECT * FROM (SELECT n, nextval('s') FROM t) z JOIN t ON t.n = z.n WHERE t.n > 8",
    ],
)
def test_a_derived_table_draws_a_number_for_each_of_its_rows(client, query):
    client.execute("DROP SEQUENCE IF EXISTS s; CREATE SEQUENCE s")
    client.execute(query)
    assert lab.outcome(client, "SELECT nextval('s')") == [(21,)]


def test_a_key_that_calls_a_function_is_matched_with_its_body(client):
    client.execute("CREATE FUNCTION half(x int) RETURNS int LANGUAGE sql AS 'SELECT x / 2'")
    query = "SELECT n / 2 + 1 FROM t WHERE n = 4 GROUP BY half(n), ROLLUP (n / 2)"
    assert lab.outcome(client, query) == [(3,), (3,)]


def test_a_with_query_that_is_named_twice_protects_a_cast(client):
    client.execute("CREATE TABLE code (n, c) AS VALUES (1, '1'), (99, 'x')")
    query = """WITH w AS (SELECT c FROM code JOIN t USING (n))
        SELECT count(*) FROM w a, w b WHERE a.c::int = 1"""
    assert lab.outcome(client, query) == [(1,)]


def test_a_table_as_a_type_is_called_unsupported(client):
    assert lab.outcome(client, "CREATE TABLE u (whole t)") == "0A000"
