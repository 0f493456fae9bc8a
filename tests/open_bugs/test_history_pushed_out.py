"""One user's writes to a table of her own must not end the history of other people's tables."""

import time

import pytest

import lab


@pytest.mark.xfail(reason="it depends on timing")
def test_a_writer_does_not_push_out_the_history_of_other_tables():
    with lab.System(workers=2, undo_budget="2MiB") as system, system.connect() as admin:
        admin.execute(
            "CREATE TABLE prices (k int PRIMARY KEY, v int); INSERT INTO prices VALUES (1, 1)"
        )
        admin.execute("CREATE USER ann; CREATE SCHEMA IF NOT EXISTS ann AUTHORIZATION ann")
        time.sleep(0.1)
        before = admin.execute("SELECT clock_timestamp()::text").fetchone()[0]
        time.sleep(0.1)
        admin.execute("UPDATE prices SET v = 2")
        old_price = f"SELECT v FROM prices FOR SYSTEM_TIME AS OF '{before}'"
        assert lab.outcome(admin, old_price) == [(1,)]
        with system.connect(user="ann") as ann:
            ann.execute(
                "CREATE TABLE ann.scratch AS SELECT g AS k, 0::bigint AS v FROM generate_series(1, "
                "20000) g"
            )
            for _ in range(25):
                ann.execute("UPDATE ann.scratch SET v = random() * 1e18")
                time.sleep(1)
                assert lab.outcome(admin, old_price) == [(1,)]
