"""A view from a dump is made with only the signatures of its functions."""

import subprocess

import pytest

import lab


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_a_dump_restores_a_view_that_needs_a_constant_from_a_function():
    with lab.System(workers=2) as system, system.connect() as client:
        client.execute("CREATE TABLE t AS SELECT 1 AS a")
        client.execute("CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT a FROM t'")
        client.execute("CREATE FUNCTION parts() RETURNS int RETURN 2")
        client.execute("CREATE VIEW v AS SELECT f(), ntile(parts()) OVER ()")
        dump = subprocess.check_output(["pg_dump", system.urls[0]])
        client.execute("DROP VIEW v")
        subprocess.run(["psql", "-X", system.urls[0]], input=dump, capture_output=True, check=True)
        assert lab.outcome(client, "SELECT * FROM v") == [(1, 1)]
