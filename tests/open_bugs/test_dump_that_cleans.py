"""`pg_dump --clean` drops each primary key before its table, which is not supported."""

import subprocess

import pytest

import lab


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_a_dump_that_cleans_loads_without_errors():
    with lab.System(workers=2) as system, system.connect() as client:
        client.execute("CREATE TABLE t (k int PRIMARY KEY)")
        dump = subprocess.check_output(["pg_dump", "--clean", system.urls[0]])
        load = subprocess.run(["psql", "-X", system.urls[0]], input=dump, capture_output=True)
        assert b"ERROR" not in load.stderr
