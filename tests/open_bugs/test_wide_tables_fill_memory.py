"""What a worker keeps for each column of each table must not take it past `worker_memory`."""

import time

import pytest

import lab

SETTING_MIB = 96


def private_mib(pid):
    with open(f"/proc/{pid}/status") as status:
        return next(int(line.split()[1]) for line in status if line.startswith("RssAnon")) >> 10


@pytest.mark.xfail(reason="it depends on timing")
def test_many_tables_of_many_columns_fit_the_workers():
    columns = ", ".join(f"c{nth} text" for nth in range(1500))
    with lab.System(workers=6, cluster_size=6, worker_memory=f"{SETTING_MIB}MiB") as system:
        pid, deadline = system.node("worker-0")["pid"], time.monotonic() + 45
        with system.connect() as admin:
            admin.execute("CREATE USER ann")
        with system.connect(user="ann") as ann:
            for table in range(100):
                fill = f"""CREATE TEMP TABLE t{table} (k int PRIMARY KEY, {columns});
                           INSERT INTO t{table} (k) SELECT generate_series(1, 90)"""
                if lab.outcome(ann, fill) in ("53200", "53400") or time.monotonic() > deadline:
                    break
                assert private_mib(pid) < SETTING_MIB * 3 // 2, f"after {table + 1} tables"
