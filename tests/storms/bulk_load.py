#!/usr/bin/env python3
"""A bulk load fills the thin link of one machine of workers. None of them may be evicted for it.

The machines are those of capped_link.py, but it is workers that are behind the link. The link has a
long queue, like that of a machine which is starved of the processor. It needs root."""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

from capped_link import MACHINES, MEMBERS, SANDBOX, WORKERS_EACH, System, shell

NODES = [(1, 0, 0)] * (MEMBERS - 1) + [(1, 1, 0)] + [(0, 0, WORKERS_EACH)] * (MACHINES + 1)


def run(system, rate, rows):
    """Gives what went wrong."""
    system.start(NODES, f"workers_per_process = {WORKERS_EACH}\n")
    session = system.connect()
    session.execute("CREATE TABLE seeds (id bigint PRIMARY KEY)")
    session.execute("INSERT INTO seeds SELECT generate_series(1, %s::int)", [rows // 100])
    session.execute("CREATE TABLE sales (id bigint PRIMARY KEY, note text)")
    system.on_both_sides(f"tc qdisc add dev wire root tbf rate {rate} burst 64k latency 5s")
    logs = {log: log.stat().st_size for log in system.root.rglob("*.log")}
    began = time.monotonic()
    session.execute(
        "INSERT INTO sales SELECT id * 100 + n, md5((id * 100 + n)::text)"
        " FROM seeds, generate_series(0, 99) n"
    )
    print(f"  the load took {time.monotonic() - began:.1f} s", flush=True)
    assert session.execute("SELECT count(*) FROM sales").fetchone() == (rows,)
    lines = [line for log, old in logs.items() for line in log.read_bytes()[old:].splitlines()]
    assert logs
    messages = (json.loads(line)["message"] for line in lines if b"failover: " in line)
    reasons = Counter(message.split("which ")[-1] for message in messages)
    return [f"{count} copies were evicted: {reason}" for reason, count in reasons.items()]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--rate", default="40mbit")
    parser.add_argument("--rows", type=int, default=12_000_000)
    parser.add_argument("--inside", type=Path, help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if not arguments.inside:
        with tempfile.TemporaryDirectory() as root:
            inside = [sys.executable, "-B", __file__, *sys.argv[1:], "--inside", root]
            return subprocess.call([*SANDBOX, "sh", "-c", '"$@"; exit', "-", *inside])
    assert os.getppid() == 1, "this must be alone in its namespaces"
    shell(f"mount -t tmpfs storms {arguments.inside}")
    system = System(arguments.binary.resolve(), arguments.inside, 9000)
    problems = run(system, arguments.rate, arguments.rows)
    print("\n".join(f"  FAILED: {problem}" for problem in problems) or "  passed")
    return bool(problems)


if __name__ == "__main__":
    sys.exit(main())
