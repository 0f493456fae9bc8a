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
