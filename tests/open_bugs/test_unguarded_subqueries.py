"""A subquery is not computed for the rows that a condition turns away."""

import pytest

import lab


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_a_condition_protects_a_subquery():
    query = (
        "SELECT count(*) FROM t"
        " LEFT JOIN LATERAL (SELECT u.n / t.n q FROM t u WHERE u.n >= t.n LIMIT 1) z ON true"
        " LEFT JOIN generate_series(1, q) ON true WHERE t.n > 0"
    )
    with lab.System(workers=2) as system, system.connect() as client:
        client.execute("CREATE TABLE t AS SELECT generate_series(0, 1) n")
        assert lab.outcome(client, query) == [(1,)]


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_a_test_of_both_sides_protects_a_subquery_in_an_outer_join():
    with lab.System(workers=2) as system, system.connect() as client:
        client.execute("CREATE TABLE t AS SELECT generate_series(0, 1) n")
        query = (
            "SELECT count(u.n) FROM t LEFT JOIN t u ON CASE WHEN t.n > u.n"
            " THEN EXISTS (SELECT FROM t v WHERE v.n = 1 / t.n) END"
        )
        assert lab.outcome(client, query) == [(1,)]


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_a_test_of_an_outer_query_protects_a_subquery():
    with lab.System(workers=2) as system, system.connect() as client:
        client.execute("CREATE TABLE t AS SELECT generate_series(0, 1) n")
        query = (
            "SELECT sum(q) FROM t,"
            " LATERAL (SELECT CASE WHEN t.n > 0 THEN (SELECT max(u.n / t.n) FROM t u) END q) z"
        )
        assert lab.outcome(client, query) == [(1,)]


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_a_subquery_of_several_rows_is_no_error_if_no_row_needs_it():
    with lab.System(workers=2) as system, system.connect() as client:
        client.execute("CREATE TABLE k (n int PRIMARY KEY, q smallint, a numeric(12, 2))")
        client.execute("INSERT INTO k SELECT i, mod(i, 7), i FROM generate_series(1, 1000) i")
        query = "SELECT sum(a) FROM k WHERE n > 5000 AND q = (SELECT n FROM k)"
        assert lab.outcome(client, query) == [(None,)]


@pytest.mark.xfail(strict=True, raises=AssertionError)
@pytest.mark.parametrize(
    ("query", "expected"),
    [
        ("SELECT sum(share(g)) FROM t", 60),
        (
            "SELECT sum(k) FROM t WHERE EXISTS (SELECT FROM t v WHERE v.k = t.k + 1"
            " AND (t.g = 0 OR EXISTS (SELECT FROM t u WHERE u.k = v.k / t.g AND u.g = 2)))",
            8,
        ),
    ],
)
def test_a_test_of_an_outer_column_protects_a_subquery_in_a_function_or_in_exists(query, expected):
    with lab.System(workers=2) as system, system.connect() as client:
        client.execute("CREATE TABLE t AS SELECT k, k % 3 AS g FROM generate_series(1, 6) k")
        client.execute(
            "CREATE FUNCTION share(x int) RETURNS bigint LANGUAGE sql"
            " AS 'SELECT CASE WHEN x > 0 THEN (SELECT sum(k / x) FROM t) ELSE 0 END'"
        )
        assert lab.outcome(client, query) == [(expected,)]
