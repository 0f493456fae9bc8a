"""Several disks come back as they were at an earlier moment. See journal/limits-of-recovery.md."""

import contextlib
import shutil

import lab
import pytest

is_open = pytest.mark.xfail(strict=True, raises=AssertionError)
STOCK = "CREATE TABLE stock (k int PRIMARY KEY, n int)"
FILL = "INSERT INTO stock SELECT k, 0 FROM generate_series(1, 1000) k"


@contextlib.contextmanager
def undone_on(system, names):
    """The directories of these nodes go back to how they were before the block."""
    system.connect().execute(f"{STOCK}; {FILL}")
    system.run("down")
    for name in names:
        shutil.copytree(system.dir / name, system.dir / f"old-{name}")
    system.up()
    yield system.connect()
    system.kill(*names)
    lab.wait_until(lambda: not any(system.node(it)["pid"] for it in names), 60, "they end")
    for name in names:
        shutil.rmtree(system.dir / name)
        (system.dir / f"old-{name}").rename(system.dir / name)


def salvage(system, workers):
    for name in workers:
        system.run("start", name)

    def is_described():
        return system.run("salvage", check=False).stdout.count("other copy") == 2

    lab.wait_until(is_described, 60, "both slices are described")
    system.run("salvage", "--yes")


@is_open
def test_the_rows_from_before_a_rewrite_with_a_deletion_outlive_a_salvage():
    workers = ["worker-0", "worker-1"]
    with lab.System(workers=2) as system:
        with undone_on(system, workers) as session:
            session.execute("ALTER TABLE stock ALTER n TYPE bigint; DELETE FROM stock WHERE k = 1")
        salvage(system, workers)
        assert lab.outcome(system.connect(), "SELECT count(*) FROM stock WHERE k > 1") == [(999,)]


@is_open
def test_the_rows_from_before_a_column_of_anothers_sequence_outlive_a_salvage():
    workers = ["worker-0", "worker-1"]
    with lab.System(workers=2) as system:
        with undone_on(system, workers) as session:
            session.execute("CREATE ROLE ann; ALTER TABLE stock OWNER TO ann; CREATE SEQUENCE s")
            session.execute("ALTER TABLE stock ADD id bigint DEFAULT nextval('s')")
        salvage(system, workers)
        assert lab.outcome(system.connect(), "SELECT count(*) FROM stock") == [(1000,)]


@is_open
def test_the_rows_from_before_a_change_of_key_with_a_write_between_outlive_a_salvage():
    with lab.System(workers=4, cluster_size=2) as system:
        peers = [node["name"] for node in system.status()["nodes"] if node.get("cluster") == 0]
        with undone_on(system, peers) as session:
            session.execute("ALTER TABLE stock DROP CONSTRAINT stock_pkey")
            session.execute("UPDATE stock SET n = 1 WHERE k <= 100")
            session.execute("ALTER TABLE stock ADD PRIMARY KEY (k, n)")
        salvage(system, peers)
        assert lab.outcome(system.connect(), "SELECT count(*) FROM stock") == [(1000,)]


@is_open
def test_a_salvage_leaves_no_half_of_a_transaction():
    with lab.System(workers=4, cluster_size=2) as system:
        peers = [node["name"] for node in system.status()["nodes"] if node.get("cluster") == 0]
        with undone_on(system, peers) as session:
            session.execute("UPDATE stock SET n = 1")
        salvage(system, peers)
        assert lab.outcome(system.connect(), "SELECT count(DISTINCT n) FROM stock") == [(1,)]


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


@is_open
def test_a_time_that_the_salvaged_copy_has_whole_can_be_restored(tmp_path):
    workers = ["worker-0", "worker-1"]
    with lab.System(workers=2, file_locations=tmp_path) as system:
        system.run("backup", "--incremental", "--to", tmp_path)
        session = system.connect()
        session.execute("CREATE TABLE till AS SELECT 1 AS n")
        ((time,),) = lab.outcome(session, "SELECT clock_timestamp()::text")
        with undone_on(system, workers) as session:
            session.execute("UPDATE stock SET n = 1")
        salvage(system, workers)
        system.run("backup", "--incremental", "--to", tmp_path)
        system.connect().execute("DROP TABLE till, stock")
        restored = system.run("restore", "--from", tmp_path, "--at", time, check=False)
        if restored.returncode and " cover 20" not in restored.stdout:
            pytest.fail(restored.stdout)
        assert lab.outcome(system.connect(), "TABLE till") == [(1,)]
