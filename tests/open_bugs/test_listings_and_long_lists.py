"""Valid statements that are refused: four of psql's, and very long lists."""

import subprocess

import pytest

import lab


@pytest.mark.xfail(strict=True, raises=AssertionError)
@pytest.mark.parametrize("command", [r"\dL+", r"\dx+", r"\dAo", r"\dAp+"])
def test_psql_gives_the_listing(command):
    with lab.System(workers=2) as system:
        done = subprocess.run(["psql", "-X", system.urls[0], "-c", command], capture_output=True)
        assert done.returncode == 0, done.stderr


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="it is near the limit of memory")
def test_having_may_repeat_a_key_with_a_very_long_list():
    with lab.System(workers=2) as system, system.connect() as client:
        key = f"n IN ({', '.join(str(2 * nth) for nth in range(200_000))})"
        query = f"SELECT count(*) FROM generate_series(1, 5) n GROUP BY {key} HAVING {key}"
        assert lab.outcome(client, query) == [(2,)]
