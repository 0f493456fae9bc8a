"""A disk comes back as it was at an earlier moment. See journal/limits-of-recovery.md."""

import shutil

import lab
import pytest

is_open = pytest.mark.xfail(strict=True, raises=AssertionError)
STOCK = "CREATE TABLE stock (k int PRIMARY KEY, n int)"
FILL = "INSERT INTO stock SELECT k, 0 FROM generate_series(1, 1000) k"


@is_open
def test_a_last_copy_serves_if_it_lacks_only_what_an_open_transaction_has_read_back():
    with lab.System(workers=2) as system:
        session, disk, old = system.connect(), system.dir / "worker-0", system.dir / "old"
        session.execute(f"{STOCK}; {FILL}")
        system.run("check")
        system.pause("worker-0")
        shutil.copytree(disk, old)
        system.resume("worker-0")
        lab.wait_until(lambda: system.node("worker-0")["state"] == "serving", 60, "it serves")
        session.execute("BEGIN; UPDATE stock SET n = 1; SELECT sum(n) FROM stock")
        system.kill("worker-0", "worker-1")
        lab.wait_until(lambda: not system.node("worker-0")["pid"], 60, "it ends")
        shutil.rmtree(disk)
        old.rename(disk)
        system.run("start", "worker-0")
        assert lab.outcome(system.connect(), "SELECT sum(n) FROM stock") == [(0,)]
