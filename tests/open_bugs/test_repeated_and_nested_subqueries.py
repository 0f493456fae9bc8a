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
