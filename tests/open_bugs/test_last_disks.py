"""No commit is lost with a further disk. See journal/limits-of-recovery.md."""

import shutil

import lab
import pytest

SALES = "CREATE TABLE sale AS SELECT n, md5(n::text) AS item FROM generate_series(1, 100000) n"


class Lost(Exception):
    """The bug. A failed assertion is a fault of the case."""


is_open = pytest.mark.xfail(strict=True, raises=Lost)


def end(system, *names):
    system.kill(*names)
    lab.wait_until(lambda: not any(system.node(it)["pid"] for it in names), 60, "they end")


@is_open
def test_a_commit_of_a_system_of_two_workers_outlives_the_survivors_disk():
    with lab.System(workers=2) as system, system.connect() as session:
        session.execute("CREATE TABLE sale (n int)")
        end(system, "worker-1")
        is_acknowledged = lab.outcome(session, "INSERT INTO sale VALUES (1)") == "INSERT 0 1"
        end(system, "worker-0")
        shutil.rmtree(system.dir / "worker-0")
        for name in "worker-0", "worker-1":
            system.start(name, seconds=0)
        if is_acknowledged and lab.outcome(session, "TABLE sale") != [(1,)]:
            raise Lost


@is_open
def test_damage_that_nobody_has_read_costs_no_rows_when_the_other_disk_is_lost():
    with lab.System(workers=2) as system:
        system.connect().execute(SALES)
        system.run("down")
        for segment in system.dir.glob("worker-0/slice-*/*.segment"):
            contents = bytearray(segment.read_bytes())
            for quarter in 1, 2, 3:
                contents[len(contents) * quarter // 4] ^= 1
            segment.write_bytes(contents)
        shutil.rmtree(system.dir / "worker-1")
        system.up()
        intact = "SELECT count(*) FROM sale WHERE item = md5(n::text)"
        if lab.outcome(system.connect(), intact) != [(100000,)]:
            raise Lost


# Not strict, since a busy machine may give 58000 before the copy serves.
@pytest.mark.xfail(strict=False, raises=Lost)
def test_a_copy_and_a_council_that_go_back_together_give_no_old_rows():
    names = ["council-0", "council-1", "council-2", "worker-0", "gateway-0"]
    with lab.System(workers=2) as system:
        system.connect().execute("CREATE TABLE sale (n int)")
        system.run("down")
        for name in names:
            shutil.copytree(system.dir / name, system.dir / f"old-{name}")
        system.up()
        system.connect().execute("INSERT INTO sale VALUES (1)")
        end(system, "worker-1", *names)
        for name in names:
            shutil.rmtree(system.dir / name)
            (system.dir / f"old-{name}").rename(system.dir / name)
            system.start(name, seconds=0)
        lab.wait_until(lambda: system.node("gateway-0")["state"] == "serving", 60, "it serves")
        if lab.outcome(system.connect(), "TABLE sale") == []:
            raise Lost
