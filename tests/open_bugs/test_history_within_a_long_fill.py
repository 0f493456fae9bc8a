"""`AS OF` reaches back as far as `history_retention`, also in a table that was being filled."""

import time

import lab
import pytest

RETENTION = 8


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_a_second_ago_can_be_read_although_the_fill_began_before_the_history():
    with lab.System(workers=2, history_retention=f"{RETENTION}s") as system:
        feed = system.connect()
        feed.execute("CREATE TABLE source AS SELECT 1 AS n; CREATE TABLE report (n int)")
        feed.execute("CREATE USER analyst; GRANT SELECT ON source, report TO analyst")
        feed.execute("GRANT INSERT ON report TO analyst")
        job = system.connect(user="analyst")
        job.execute("BEGIN; INSERT INTO report TABLE source")
        for _ in range(RETENTION + 4):
            feed.execute("INSERT INTO source VALUES (2)")
            time.sleep(1)
        ((at,),) = feed.execute("SELECT now()::text")
        job.execute("COMMIT")
        time.sleep(1)
        feed.execute("INSERT INTO source VALUES (2)")
        assert lab.outcome(feed, f"TABLE report FOR SYSTEM_TIME AS OF '{at}'") == []
