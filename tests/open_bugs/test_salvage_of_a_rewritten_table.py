"""A salvage keeps the rows of a table that has only been rewritten since the copy was made."""

import shutil

import lab
import pytest


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_the_rows_from_before_a_change_of_type_outlive_a_salvage():
    workers = ["worker-0", "worker-1"]
    with lab.System(workers=2) as system:
        system.connect().execute("CREATE TABLE stock AS SELECT generate_series(1, 1000) AS k")
        system.run("down")
        for name in workers:
            shutil.copytree(system.dir / name, system.dir / f"old-{name}")
        system.up()
        system.connect().execute("ALTER TABLE stock ALTER k TYPE bigint")
        system.kill(*workers)
        lab.wait_until(lambda: not any(system.node(it)["pid"] for it in workers), 60, "both end")
        for name in workers:
            shutil.rmtree(system.dir / name)
            (system.dir / f"old-{name}").rename(system.dir / name)
        for name in workers:
            system.run("start", name)

        def salvage():
            return system.run("salvage", "--yes", check=False).returncode == 0

        lab.wait_until(salvage, 60, "both slices are salvaged")
        assert lab.outcome(system.connect(), "SELECT count(*) FROM stock") == [(1000,)]
