"""Fills commit beside queries of the catalog whose answers they do not change."""

import threading
from concurrent.futures import ThreadPoolExecutor

import lab
import pytest

FILLS, LISTERS = 48, 6


# Not strict, since a fast machine may run the listings again in time.
@pytest.mark.xfail(strict=False, raises=AssertionError)
def test_many_fills_from_a_changing_table_commit_beside_constant_listings():
    with lab.System(workers=2, gateways=2) as system, ThreadPoolExecutor(FILLS + LISTERS) as pool:
        feed, done = system.connect(), threading.Event()
        feed.execute("CREATE TABLE source AS SELECT 1 AS n")
        jobs = [system.connect(nth % 2) for nth in range(FILLS)]
        for nth, job in enumerate(jobs):
            job.execute(f"BEGIN; CREATE TABLE copy_{nth} AS TABLE source")
        feed.execute("INSERT INTO source VALUES (2)")

        def list_tables(session):
            while not done.wait(0.1):
                lab.outcome(session, "SELECT relname FROM pg_class WHERE relname = 'source'")

        for nth in range(LISTERS):
            pool.submit(list_tables, system.connect(nth % 2))
        try:
            done.wait(1)
            assert "40001" not in list(pool.map(lab.outcome, jobs, ["COMMIT"] * FILLS))
        finally:
            done.set()
