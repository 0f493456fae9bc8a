"""Grouping by arrays of megabytes takes a node more than a quarter past its memory."""

import re
from pathlib import Path

import pytest
from lab import System, outcome


@pytest.mark.xfail(strict=False, reason="the gateway reaches 1.8 times its setting")
def test_counting_distinct_large_arrays_keeps_to_the_memory():
    with System(workers=2, gateway_memory="512MiB") as system:
        client = system.connect()
        client.execute("CREATE TABLE t AS SELECT a FROM generate_series(1, 20000) a")
        client.execute("SET statement_timeout = '20s'")
        array = "(SELECT array_agg(a) FROM t, generate_series(1, 50))"
        outcome(client, f"SELECT count(DISTINCT CASE WHEN a > 0 THEN {array} END) FROM t")
        status = Path(f"/proc/{system.node('gateway-0')['pid']}/status").read_text()
        most, shared = (int(re.search(rf"{it}:\s*(\d+)", status)[1]) for it in ("VmHWM", "RssFile"))
        assert (most - shared) >> 10 <= 512 * 5 // 4
