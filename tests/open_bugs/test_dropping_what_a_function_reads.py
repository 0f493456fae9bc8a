"""A function made with RETURN does not keep what it reads from being dropped."""

import pytest

import lab


@pytest.mark.xfail(strict=True, raises=AssertionError)
@pytest.mark.parametrize("drop", ["DROP TABLE t", "ALTER TABLE t DROP a"])
def test_a_function_keeps_what_it_reads(drop):
    with lab.System(workers=2) as system, system.connect() as client:
        client.execute("CREATE TABLE t (k int PRIMARY KEY, a int)")
        client.execute("CREATE FUNCTION f() RETURNS int RETURN (SELECT a FROM t)")
        assert lab.outcome(client, drop) == "2BP01"
