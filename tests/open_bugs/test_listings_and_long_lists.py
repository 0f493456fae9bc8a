"""Valid statements that are refused: four of psql's, and one of pg_dump's."""

import subprocess

import pytest

import lab


@pytest.mark.xfail(strict=True, raises=AssertionError)
@pytest.mark.parametrize("command", [r"\dL+", r"\dx+", r"\dAo", r"\dAp+"])
def test_psql_gives_the_listing(command):
    with lab.System(workers=2) as system:
        done = subprocess.run(["psql", "-X", system.urls[0], "-c", command], capture_output=True)
        assert done.returncode == 0, done.stderr


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_pg_dump_dumps_one_table():
    with lab.System(workers=2) as system:
        system.connect().execute("CREATE TABLE t (n int)")
        done = subprocess.run(["pg_dump", "--table=t", system.urls[0]], capture_output=True)
        assert done.returncode == 0, done.stderr
