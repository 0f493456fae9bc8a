#!/usr/bin/env python3
"""Helps to run the bench on many machines, and shows where their time went.

The machines are named PREFIX0, PREFIX1 and so on. Machine 0 is the bench's. Then come those of the
council, of the gateways and of the workers. docs/scale.md has the steps.
"""

import argparse
import contextlib
import itertools
import json
import os
import selectors
import socket
import socketserver
import threading
import time
from collections import Counter
from pathlib import Path

ECHO_PORT = 7399
TICKS = os.sysconf("SC_CLK_TCK")
PROC = Path("/proc")
# A machine has finished a phase once it has spent this share of its processor time in it.
FINISHED = 0.95

Sample = dict[str, float]


def topology(args: argparse.Namespace) -> None:
    print(f'name = "grocery"\ncluster_size = 4\ncredentials = "{args.credentials}"')
    print('spread = "shared"\n\n[settings]')
    for setting in args.set:
        key, value = setting.split("=")
        print(f"{key} = {value if value.isdigit() else json.dumps(value)}")
    kinds = {
        (1, 0, 0): args.council,
        (0, 1, 0): args.gateways,
        (0, 0, args.workers_each): args.machines,
    }
    for number, (councils, gateways, workers) in enumerate(Counter(kinds).elements(), 1):
        print(f'\n[[machine]]\nhost = "{args.prefix}{number}"\ndirectory = "{args.directory}"')
        print(f"councils = {councils}\ngateways = {gateways}\nworkers = {workers}")
        print("node_port = 7400\nsql_port = 5439\nconsole_port = 8439")


def urls(args: argparse.Namespace) -> None:
    password = (args.credentials / "password").read_text().strip()
    for number in range(1 + args.council, 1 + args.council + args.gateways):
        print(f"--url postgresql://understudy:{password}@{args.prefix}{number}:5439/understudy")


def counters() -> tuple[Sample, Sample]:
    """What this machine has used so far, and what it holds now."""
    times = (int(ticks) / TICKS for ticks in (PROC / "stat").read_text().split()[1:9])
    user, nice, system, idle, disk_wait, irq, soft, stolen = times
    used = {
        "user": user + nice,
        "kernel": system + irq + soft,
        "stolen": stolen,
        "disk_wait": disk_wait,
        "idle": idle,
        "nodes": 0.0,
    }
    threads = 0
    for process in PROC.glob("[0-9]*"):
        with contextlib.suppress(OSError):
            name, rest = (process / "stat").read_text().rsplit(")", 1)
            if "(understudy" in name:
                fields = rest.split()
                used["nodes"] += (int(fields[11]) + int(fields[12])) / TICKS
                threads += int(fields[17])
    tcp = [line.split() for line in (PROC / "net/snmp").read_text().splitlines() if "Tcp:" in line]
    segments = dict(zip(*tcp, strict=True))
    used["segments"] = int(segments["OutSegs"])
    used["connects"] = int(segments["ActiveOpens"])
    links = [line.split() for line in (PROC / "net/dev").read_text().splitlines()[2:]]
    used["sent_mb"] = max(int(link[9]) for link in links if link[0] != "lo:") / 1e6
    paging = dict(line.split() for line in (PROC / "vmstat").read_text().splitlines())
    used["read_mb"] = int(paging["pgpgin"]) / 1e3
    used["written_mb"] = int(paging["pgpgout"]) / 1e3
    held = {
        "gib": int(paging["nr_anon_pages"]) * os.sysconf("SC_PAGE_SIZE") / 2**30,
        "sockets": int((PROC / "net/sockstat").read_text().split("TCP: inuse ")[1].split()[0]),
        "threads": threads,
    }
    return used, held


class Echo(socketserver.BaseRequestHandler):
    def handle(self) -> None:
        with contextlib.suppress(OSError):
            while byte := self.request.recv(1):
                self.request.send(byte)


def watch(_: argparse.Namespace) -> None:
    socketserver.ThreadingTCPServer.allow_reuse_address = True
    echo = socketserver.ThreadingTCPServer(("", ECHO_PORT), Echo)
    echo.daemon_threads = True
    threading.Thread(target=echo.serve_forever, daemon=True).start()
    before, began = counters()[0], time.time()
    while True:
        time.sleep(1)
        (after, held), now = counters(), time.time()
        rates = {name: max(after[name] - before[name], 0) / (now - began) for name in after}
        sample = {"at": now, **rates, **held}
        print(json.dumps({name: round(value, 2) for name, value in sample.items()}), flush=True)
        before, began = after, now


def probe(args: argparse.Namespace) -> None:
    waiting = selectors.DefaultSelector()
    links = {host: socket.create_connection((host, ECHO_PORT)) for host in args.hosts}
    for host, link in links.items():
        waiting.register(link, selectors.EVENT_READ, host)
    while True:
        began = time.time()
        for link in links.values():
            link.send(b".")
        answers: list[tuple[float, str]] = []
        while len(answers) < len(links):
            for key, _ in waiting.select():
                links[key.data].recv(1)
                answers.append((round((time.time() - began) * 1e3, 2), key.data))
        waits = [wait for wait, _ in answers]
        sample = {"at": round(began, 2), "last": answers[-1][1], "ms": spread(waits)}
        print(json.dumps(sample), flush=True)
        time.sleep(0.2)


def percentile(values: list[float], share: float) -> float:
    return sorted(values)[min(int(len(values) * share), len(values) - 1)]


def spread(values: list[float]) -> list[float]:
    return [percentile(values, share) for share in (0.5, 0.9, 1)]


def lines_between(log: Path, args: argparse.Namespace) -> list[str]:
    lines = log.read_text().split("\n")[:-1]
    return [line for line in lines if args.start <= json.loads(line)["at"] <= args.end]


def finish(samples: list[Sample]) -> float:
    spent = list(itertools.accumulate(sample["nodes"] for sample in samples))
    pairs = zip(samples, spent, strict=True)
    return next(sample["at"] for sample, so_far in pairs if so_far >= FINISHED * spent[-1])


def used(args: argparse.Namespace) -> None:
    means: dict[Path, Sample] = {}
    for log in args.logs:
        if samples := [json.loads(line) for line in lines_between(log, args)]:
            names = [name for name in samples[0] if name != "at"]
            means[log] = {name: sum(s[name] for s in samples) / len(samples) for name in names}
            means[log]["finished_s"] = finish(samples) - args.start
    print(f"{len(means)} machines".ljust(14), *(f"{name:>9}" for name in ("p50", "p90", "most")))
    for name in next(iter(means.values())):
        figures = spread([machine[name] for machine in means.values()])
        most = max(means.items(), key=lambda machine: machine[1][name])[0]
        print(name.ljust(14), *(f"{figure:9.2f}" for figure in figures), f" {most}")


def waits(args: argparse.Namespace) -> None:
    samples = [json.loads(line) for line in lines_between(args.log, args)]
    for index, name in enumerate(("half of the machines", "90% of them", "all of them")):
        times = [sample["ms"][index] for sample in samples]
        print(f"{name}: p50 {percentile(times, 0.5)} ms, p99 {percentile(times, 0.99)} ms")
    print(f"last, of {len(samples)}:", Counter(sample["last"] for sample in samples).most_common(6))


def main() -> None:
    layout = argparse.ArgumentParser(add_help=False)
    layout.add_argument("prefix")
    layout.add_argument("--council", type=int, default=3)
    layout.add_argument("--gateways", type=int, required=True)
    layout.add_argument("--credentials", type=Path, required=True)
    period = argparse.ArgumentParser(add_help=False)
    period.add_argument("start", type=float, help="a Unix time")
    period.add_argument("end", type=float)

    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_subparsers(required=True).add_parser
    command = add("topology", parents=[layout], help="print the topology")
    command.add_argument("--machines", type=int, required=True, help="those with workers")
    command.add_argument("--workers-each", type=int, required=True)
    command.add_argument("--directory", required=True)
    command.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    command.set_defaults(run=topology)
    add("urls", parents=[layout], help="print the bench's options").set_defaults(run=urls)
    command = add("watch", help="print this machine's use in each second, and answer `probe`")
    command.set_defaults(run=watch)
    command = add("probe", help="time an empty request to all of these, five times a second")
    command.add_argument("hosts", nargs="+")
    command.set_defaults(run=probe)
    command = add("used", parents=[period], help="sum up what `watch` printed on several machines")
    command.add_argument("logs", type=Path, nargs="+")
    command.set_defaults(run=used)
    command = add("waits", parents=[period], help="sum up what `probe` printed")
    command.add_argument("log", type=Path)
    command.set_defaults(run=waits)
    args = parser.parse_args()
    args.run(args)


if __name__ == "__main__":
    main()
