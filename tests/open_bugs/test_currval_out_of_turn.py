"""`currval` gives the last number that PostgreSQL would have drawn by then."""

import pytest

import lab


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_a_function_that_reads_a_table_draws_after_the_call_before_it():
    with lab.System(workers=2) as system, system.connect() as client:
        client.execute("CREATE SEQUENCE s; CREATE TABLE t AS SELECT 1 n")
        client.execute("CREATE FUNCTION f() RETURNS int8 RETURN (SELECT nextval('s') FROM t)")
        assert lab.outcome(client, "SELECT nextval('s'), f(), currval('s')") == [(1, 2, 2)]
