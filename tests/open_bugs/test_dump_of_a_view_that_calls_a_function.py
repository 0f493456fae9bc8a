"""A dump empties the search path, so the bare names in a function are not found for its view."""

import subprocess

import pytest

import lab


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_a_dump_restores_a_view_whose_function_has_a_bare_name():
    with lab.System(workers=2) as system, system.connect() as client:
        client.execute("CREATE TABLE t AS SELECT 1 AS a")
        client.execute("CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT a FROM t'")
        client.execute("CREATE VIEW v AS SELECT f()")
        dump = subprocess.check_output(["pg_dump", system.urls[0]])
        client.execute("DROP VIEW v; DROP FUNCTION f; DROP TABLE t")
        subprocess.run(["psql", "-X", system.urls[0]], input=dump, capture_output=True, check=True)
        assert lab.outcome(client, "SELECT * FROM v") == [(1,)]
