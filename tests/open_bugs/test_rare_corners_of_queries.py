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


@pytest.mark.parametrize(
    ("statements", "draws"),
    [
        ("BEGIN; DECLARE c CURSOR FOR SELECT z FROM numbered; FETCH 2 FROM c; COMMIT", 2),
        ("SELECT count(*) FROM numbered JOIN t USING (n)", 20),
        ("SELECT z FROM numbered WHERE z > (SELECT min(n) FROM t) LIMIT 2", 3),
    ],
)
def test_a_number_is_drawn_for_just_the_rows_that_are_read(client, statements, draws):
    client.execute("DROP SEQUENCE IF EXISTS ticket CASCADE; CREATE SEQUENCE ticket")
    client.execute("CREATE VIEW numbered AS SELECT n, nextval('ticket') z FROM t ORDER BY n")
    client.execute(statements)
    assert lab.outcome(client, "SELECT nextval('ticket')") == [(draws + 1,)]


@pytest.mark.parametrize(
    ("result", "keys", "values"),
    [
        ("v::text", "v::varchar::text, v", 2),
        ("upper(v::varchar(20))", "v::varchar(20), v::text", 1),
    ],
)
def test_casts_of_a_varchar_are_folded_before_keys_are_matched(client, result, keys, values):
    query = f"""SELECT {result} FROM (VALUES ('1'::varchar(10))) t (v)
        GROUP BY ROLLUP ({keys}) ORDER BY 1"""
    assert lab.outcome(client, query) == [("1",)] * values + [(None,)] * (3 - values)


@pytest.mark.parametrize(
    ("query", "state"),
    [
        ("CREATE VIEW sorted AS (SELECT n + 1 AS x FROM t) ORDER BY -x", "42703"),
        ("SELECT n FROM t UNION SELECT 1 ORDER BY -n", "0A000"),
    ],
)
def test_an_invalid_order_is_refused(client, query, state):
    assert lab.outcome(client, query) == state


def test_an_offset_whose_parts_cancel_out_gives_no_negative_count(client):
    query = """SELECT min(rows) FROM (
        SELECT count(*) OVER (ORDER BY d RANGE BETWEEN CURRENT ROW AND '-1 month 30 days' FOLLOWING)
        FROM generate_series(timestamp '2025-01-01', '2025-03-01', '12 hours') d) w (rows)"""
    assert lab.outcome(client, query) in ([(0,)], "0A000")
