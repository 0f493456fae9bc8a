"""A view from a dump is made with only the signatures of its functions."""

import re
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it reads the namesake")
def test_a_view_from_an_earlier_releases_dump_reads_the_table_that_the_original_read():
    with lab.System(workers=2) as system, system.connect() as client:
        client.execute("CREATE SCHEMA app; CREATE TABLE app.rate AS SELECT 20 AS n")
        client.execute("CREATE TABLE rate AS SELECT 5 AS n")
        client.execute("CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT n FROM rate'")
        client.execute("SET search_path = app, public; CREATE VIEW public.v AS SELECT f()")
        client.execute("RESET search_path")
        dump = subprocess.check_output(["pg_dump", "--schema-only", system.urls[0]])
        dump = re.sub(rb"/\* its functions use .*?\*/", b"", dump)
        client.execute("DROP VIEW v")
        subprocess.run(["psql", "-X", system.urls[0]], input=dump, capture_output=True, check=True)
        assert lab.outcome(client, "TABLE v") != [(5,)]
