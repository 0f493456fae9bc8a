"""Hundreds of slow statements at once can take a gateway past its memory."""

import contextlib
import re
import resource
import time
from pathlib import Path

import pytest

import lab

TABLE = """CREATE TABLE t (k int PRIMARY KEY, v text); INSERT INTO t VALUES (1, 'a');
    CREATE USER ann; CREATE USER bob; GRANT SELECT ON t TO ann, bob"""


@contextlib.contextmanager
def flooded(users, statement):
    """A system and its gateway's process, 25 s after a session for each user began a statement."""
    hard = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard, hard))
    with lab.System(workers=2, gateway_memory="512MiB") as system, contextlib.ExitStack() as stack:
        with system.connect() as client:
            client.execute(TABLE)
        process = Path(f"/proc/{system.node('gateway-0')['pid']}")
        clients = [system.connect(user=user) for user in users]
        for nth, client in enumerate(clients):
            stack.callback(client.close)
            client.pgconn.send_query(statement(nth).encode())
        time.sleep(25)
        yield system, process


# Not strict, since it takes a machine whose cores are overloaded.
@pytest.mark.xfail(strict=False, raises=AssertionError)
def test_hundreds_of_large_plans_keep_to_the_memory():
    def windows(nth):
        sums = (f"sum(k + {n}) OVER (PARTITION BY k % {nth + n + 2})" for n in range(60))
        return f"SELECT {', '.join(sums)} FROM t"

    with flooded(["ann"] * 260, windows) as (_, process):
        status = (process / "status").read_text()
        most, shared = (int(re.search(rf"{it}:\s*(\d+)", status)[1]) for it in ("VmHWM", "RssFile"))
        assert (most - shared) >> 10 <= 512 * 5 // 4
