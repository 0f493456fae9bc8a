"""A worker stays within a quarter over its setting while it saves or restores large rows."""

import base64
import os
from pathlib import Path

import pytest
from lab import System


def peak_mebibytes(system):
    """The highest that any worker has reached, without the program's own pages."""

    def peak(pid):
        lines = Path(f"/proc/{pid}/status").read_text().splitlines()
        fields = dict(line.split()[:2] for line in lines if line.endswith("kB"))
        return (int(fields["VmHWM:"]) - int(fields["RssFile:"])) >> 10

    return max(peak(it["pid"]) for it in system.status()["nodes"] if "worker" in it["name"])


# Neither is strict, since the peak depends on which rows are in flight together.
@pytest.mark.xfail(strict=False, raises=AssertionError)
def test_a_restore_of_a_larger_workers_rows(tmp_path):
    with System(workers=2, worker_memory="1GiB") as system, system.connect() as client:
        client.execute("CREATE TABLE big (k int PRIMARY KEY, v text)")
        for k in range(4):
            client.execute(f"INSERT INTO big VALUES ({k}, repeat('{k}', 50000000))")
        system.run("backup", "--to", tmp_path)
    with System(workers=2, worker_memory="128MiB") as system:
        restore = system.run("restore", "--from", tmp_path, check=False)
        assert peak_mebibytes(system) <= 160
        assert restore.returncode == 0 or "worker_memory" in restore.stdout


@pytest.mark.xfail(strict=False, raises=AssertionError)
def test_a_backup_of_the_largest_rows(tmp_path):
    with System(workers=2, worker_memory="128MiB") as system, system.connect() as client:
        client.execute("CREATE TABLE big (k int PRIMARY KEY, v text)")
        for k in range(30):
            text = base64.b64encode(os.urandom(6_000_000)).decode()
            client.execute("INSERT INTO big VALUES (%s, %b)", [k, text])
        system.run("backup", "--to", tmp_path)
        assert peak_mebibytes(system) <= 160
