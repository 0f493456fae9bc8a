"""Gathering one huge array under `ROLLUP` takes a gateway more than a quarter past its memory."""

import re
from pathlib import Path

import pytest
from lab import System, outcome


@pytest.mark.xfail(strict=False, reason="the gateway reaches 1.3 times its setting")
def test_an_array_of_ten_million_elements_keeps_to_the_memory():
    with System(workers=2, gateway_memory="256MiB") as system:
        client = system.connect()
        client.execute("SET statement_timeout = '30s'")
        source = "generate_series(1, 10000000) a GROUP BY ROLLUP (a % 2)"
        outcome(client, f"SELECT cardinality(array_agg((a % 100)::int2)) FROM {source}")
        status = Path(f"/proc/{system.node('gateway-0')['pid']}/status").read_text()
        most, shared = (int(re.search(rf"{it}:\s*(\d+)", status)[1]) for it in ("VmHWM", "RssFile"))
        assert (most - shared) >> 10 <= 256 * 5 // 4
