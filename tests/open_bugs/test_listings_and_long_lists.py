"""Valid statements that are refused: four of psql's."""

import subprocess

import pytest

import lab


@pytest.mark.xfail(strict=True, raises=AssertionError)
@pytest.mark.parametrize("command", [r"\dL+", r"\dx+", r"\dAo", r"\dAp+"])
def test_psql_gives_the_listing(command):
    with lab.System(workers=2) as system:
        done = subprocess.run(["psql", "-X", system.urls[0], "-c", command], capture_output=True)
        assert done.returncode == 0, done.stderr
