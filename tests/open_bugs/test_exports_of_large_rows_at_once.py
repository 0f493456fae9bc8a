"""Several exports of the largest rows take a small worker more than a quarter past its memory."""

import random
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import lab


# Not strict, since the exports have to overlap.
@pytest.mark.xfail(strict=False, raises=AssertionError)
def test_four_exports_keep_to_the_memory(tmp_path):
    with lab.System(workers=2, worker_memory="128MiB", file_locations=tmp_path) as system:
        with system.connect() as client:
            client.execute("CREATE TABLE big (k int PRIMARY KEY, v bytea)")
            for k in range(16):
                noise = random.Random(k).randbytes(7_900_000)
                lab.outcome(client, "INSERT INTO big VALUES (%s, %b)", (k, noise))

        def export(nth):
            with system.connect() as client:
                lab.outcome(client, f"COPY big TO '{tmp_path}/{nth}/' (FORMAT parquet)")

        with ThreadPoolExecutor(4) as pool:
            list(pool.map(export, range(4)))
        for name in ("worker-0", "worker-1"):
            status = Path(f"/proc/{system.node(name)['pid']}/status").read_text()
            most, shared = (
                int(re.search(rf"{it}:\s*(\d+)", status)[1]) for it in ("VmHWM", "RssFile")
            )
            assert (most - shared) >> 10 <= 128 * 5 // 4
