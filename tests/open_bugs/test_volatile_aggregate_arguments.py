"""Each aggregate keeps a copy of a long value, and one that is volatile is not measured first."""

import re
from pathlib import Path

import pytest
from lab import System, outcome


@pytest.mark.xfail(strict=False, reason="a node goes far past its setting")
def test_many_aggregates_of_a_volatile_long_value_keep_to_the_memory():
    with System(workers=2, worker_memory="256MiB", gateway_memory="256MiB") as system:
        client = system.connect()
        client.execute("CREATE TABLE one AS SELECT 1 AS n, repeat('x', 3000000) AS long")
        calls = ", ".join(f"max(CASE WHEN random() > -{nth} THEN long END)" for nth in range(200))
        outcome(client, f"SELECT {calls} FROM one GROUP BY n")
        for name in ("gateway-0", "worker-0", "worker-1"):
            status = Path(f"/proc/{system.node(name)['pid']}/status").read_text()
            most, shared = (
                int(re.search(rf"{it}:\s*(\d+)", status)[1]) for it in ("VmHWM", "RssFile")
            )
            assert (most - shared) >> 10 <= 256 * 5 // 4, name
