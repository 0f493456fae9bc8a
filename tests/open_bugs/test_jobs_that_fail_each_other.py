"""Jobs that share no row should not fail each other."""

import time

import lab
import pytest


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it gets 40001")
def test_a_fill_commits_beside_a_backup():
    with lab.System(workers=2) as system, system.connect() as job, system.connect() as feed:
        feed.execute("CREATE TABLE sale (k int PRIMARY KEY); INSERT INTO sale VALUES (0)")
        job.execute("BEGIN")
        job.execute("CREATE TABLE made AS SELECT * FROM sale")
        feed.execute("INSERT INTO sale VALUES (1)")
        system.run("backup", "--to", system.dir / "backup")
        assert lab.outcome(job, "COMMIT") == "COMMIT"


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="it gets 72000 after some seconds")
def test_a_writer_that_needs_no_old_rows_commits_beside_reloads():
    with lab.System(workers=2, undo_budget="2MiB") as system:
        batch, job = system.connect(), system.connect()
        job.execute("CREATE TABLE stock AS SELECT 0 AS n; CREATE TABLE staging (x text)")
        batch.execute("BEGIN; UPDATE stock SET n = 2")
        for _ in range(10):
            job.execute("INSERT INTO staging SELECT random() FROM generate_series(1, 200000)")
            job.execute("TRUNCATE staging")
            time.sleep(2)
        assert lab.outcome(batch, "COMMIT") == "COMMIT"
