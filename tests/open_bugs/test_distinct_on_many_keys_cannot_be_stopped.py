"""A statement that has timed out must stop using the gateway's processors."""

import os
import time
from pathlib import Path

import pytest

import lab


@pytest.mark.xfail(reason="it depends on timing")
def test_distinct_on_of_400_keys_stops_at_its_timeout():
    with lab.System(workers=2) as system, system.connect() as db:
        stat = Path(f"/proc/{system.node('gateway-0')['pid']}/stat")

        def used():
            return sum(map(int, stat.read_text().rpartition(")")[2].split()[11:13])) / os.sysconf(
                "SC_CLK_TCK"
            )

        db.execute("SET statement_timeout = '1s'")
        keys = ", ".join(f"g + {n}" for n in range(400))
        lab.outcome(db, f"SELECT DISTINCT ON ({keys}) g FROM generate_series(1, 10) g")
        before = used()
        time.sleep(5)
        assert used() - before < 0.5, "the gateway went on planning"
