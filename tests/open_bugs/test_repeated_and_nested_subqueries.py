"""Valid queries that the binder refuses."""

import pytest

import lab


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_volatile_functions_that_read_tables_may_call_each_other_eight_deep():
    with lab.System(workers=2) as system, system.connect() as client:
        client.execute("CREATE TABLE t AS SELECT 1 n")
        value = "(random() > 2)::int"
        for depth in range(8):
            create = f"CREATE FUNCTION f{depth}(p int) RETURNS int LANGUAGE sql AS"
            body = f"'SELECT {value} + p FROM t'"
            assert lab.outcome(client, f"{create} {body}") == "CREATE FUNCTION"
            value = f"f{depth}(p)"
        assert lab.outcome(client, "SELECT f7(n) FROM t") == [(8,)]


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_a_recursion_within_two_correlated_subqueries_may_call_a_volatile_function():
    with lab.System(workers=2) as system, system.connect() as client:
        client.execute("CREATE TABLE t AS SELECT generate_series(1, 2) n")
        client.execute(
            "CREATE FUNCTION after(k int) RETURNS int LANGUAGE sql"
            " AS 'SELECT n FROM t WHERE n = k + 1 ORDER BY random() LIMIT 1'"
        )
        query = (
            "SELECT max((SELECT max((WITH RECURSIVE r (k) AS"
            " (SELECT b.n UNION ALL SELECT after(k) FROM r WHERE k < a.n) SELECT sum(k) FROM r))"
            " FROM t b)) FROM t a"
        )
        assert lab.outcome(client, query) == [(3,)]


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_exists_stops_at_its_first_row_in_a_with_query_that_is_named_twice():
    with lab.System(workers=2) as system, system.connect() as client:
        client.execute("SET statement_timeout = '2s'")
        query = (
            "WITH w AS (SELECT EXISTS (SELECT generate_series(1, 1000000000000)"
            " UNION ALL SELECT 1) e) SELECT * FROM w a, w b"
        )
        assert lab.outcome(client, query) == [(True, True)]


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_having_may_repeat_a_key_that_calls_a_volatile_function():
    with lab.System(workers=2) as system, system.connect() as client:
        client.execute("CREATE TABLE t AS SELECT 1 AS n")
        client.execute(
            "CREATE FUNCTION f(k int) RETURNS int LANGUAGE sql"
            " AS 'SELECT n FROM t WHERE n = k AND random() < 2'"
        )
        assert lab.outcome(client, "SELECT f(n) FROM t GROUP BY 1 HAVING f(n) > 0") == [(1,)]


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_the_text_of_a_view_that_groups_by_a_natural_join_outlives_a_new_column():
    with lab.System(workers=2) as system, system.connect() as client:
        client.execute("CREATE TABLE t AS SELECT 1 AS n")
        key = "(SELECT count(*) FROM t a NATURAL JOIN t b WHERE a.n = t.n)"
        client.execute(f"CREATE VIEW v AS SELECT {key} FROM t GROUP BY {key}")
        client.execute("ALTER TABLE t ADD extra int")
        [(text,)] = lab.outcome(client, "SELECT pg_get_viewdef('v')")
        assert lab.outcome(client, text) == [(1,)]
