"""Not all memory is counted in time, so many queries at once can overfill a small worker."""

import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from lab import System, outcome


def peak_mebibytes(pid):
    status = Path(f"/proc/{pid}/status").read_text().split()
    peak, program = (int(status[status.index(name) + 1]) for name in ["VmHWM:", "RssFile:"])
    return (peak - program) // 1024


# Not strict, since it depends on how many of the scans hold a row at the same time.
@pytest.mark.xfail(strict=False, raises=AssertionError)
def test_many_readers_of_the_largest_rows_keep_a_worker_within_its_memory():
    with (
        System(workers=2, gateways=2, worker_memory="64MiB") as system,
        ThreadPoolExecutor(96) as pool,
    ):
        client = system.connect()
        client.execute("CREATE TABLE big (k int PRIMARY KEY, v bytea)")
        for k in range(16):
            client.execute("INSERT INTO big VALUES (%s, %b)", (k, os.urandom(4_000_000)))
        readers = [system.connect(n % 2, options="-c statement_timeout=3s") for n in range(96)]
        list(
            pool.map(
                lambda reader: outcome(reader, "SELECT count(*) FROM big a JOIN big b USING (v)"),
                readers,
            )
        )
        assert max(peak_mebibytes(system.node(f"worker-{n}")["pid"]) for n in range(2)) <= 64
