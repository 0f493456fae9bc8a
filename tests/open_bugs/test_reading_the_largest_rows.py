"""A query that only passes on the largest rows is now and then refused by a small worker."""

import os

import pytest
from lab import System, outcome


@pytest.mark.xfail(strict=False, reason="about one run in twenty gets 53200")
def test_the_largest_rows_are_always_exported_to_one_file(tmp_path):
    with System(workers=2, worker_memory="128MiB", file_locations=tmp_path) as system:
        client = system.connect()
        client.execute("CREATE TABLE big (k int PRIMARY KEY, v bytea)")
        for k in range(16):
            client.execute("INSERT INTO big VALUES (%s, %b)", (k, os.urandom(8_000_000)))
        for _ in range(8):
            assert outcome(client, f"COPY big TO '{tmp_path}/big.csv'") == "COPY 16"
            (tmp_path / "big.csv").unlink()
