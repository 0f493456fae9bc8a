"""A query of the catalog fails none of the fills whose tables it does not ask about."""

import contextlib

import pytest
from lab import System, outcome


@pytest.mark.parametrize(
    "count", [4, pytest.param(8, marks=pytest.mark.xfail(strict=True, raises=AssertionError))]
)
def test_fills_commit_beside_a_listing_of_another_name(count):
    with System(workers=2) as system, system.connect() as other, contextlib.ExitStack() as stack:
        other.execute("CREATE TABLE source (k int PRIMARY KEY); INSERT INTO source VALUES (1)")
        jobs = [stack.enter_context(system.connect()) for _ in range(count)]
        for number, job in enumerate(jobs):
            job.execute(f"BEGIN; CREATE TABLE model{number} AS TABLE source")
        other.execute("INSERT INTO source VALUES (2)")
        other.execute("SELECT relname FROM pg_class WHERE relname = 'source'")
        assert [outcome(job, "COMMIT") for job in jobs] == ["COMMIT"] * count
