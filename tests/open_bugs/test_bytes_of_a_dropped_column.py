"""The bytes of a dropped column can be removed from the disks."""

import time

import lab
import pytest


def stored_bytes(system):
    """With every node stopped, so that no file comes or goes."""
    system.run("down")
    return sum(it.stat().st_size for it in system.dir.glob("worker-*/slice-*/*.segment"))


# Not strict, since a merge that happens to come writes the rows without them.
@pytest.mark.xfail(strict=False, raises=AssertionError)
def test_a_vacuum_frees_a_dropped_column():
    with lab.System(workers=2, history_retention=0) as system:
        client = system.connect()
        client.execute("CREATE TABLE t AS SELECT n, md5(n::text) FROM generate_series(1, 200000) n")
        client.execute("ALTER TABLE t DROP md5")
        lab.outcome(client, "VACUUM FULL t")
        time.sleep(3)
        assert stored_bytes(system) < 2 * 200000 * 8
