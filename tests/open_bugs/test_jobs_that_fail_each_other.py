"""Jobs that share no row should not fail each other."""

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
