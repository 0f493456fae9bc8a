#!/usr/bin/env python3
"""A gateway behind a thin link falls silent with a transaction open. No storm may follow.

Eight machines of eight workers, and three members, have an address each in one network namespace.
The gateway is in another, behind a link with a cap. The verdict goes by counts of traffic, and not
by times. It needs root, and touches nothing outside its own namespaces."""

import argparse
import ctypes
import dataclasses
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psycopg

SANDBOX = ["unshare", "--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child"]
MEMBERS, MACHINES, WORKERS_EACH, ROWS = 3, 8, 8, 20_000
WORKERS = MACHINES * WORKERS_EACH
HOSTS = [f"10.9.0.{n + 1}" for n in range(MEMBERS + MACHINES)]
FAR, ROUTER = "10.9.1.2", "10.9.1.1"
# The members, gateways and workers of each machine. The last is behind the link.
NODES = [(1, 0, 0)] * MEMBERS + [(0, 0, WORKERS_EACH)] * MACHINES + [(0, 1, 0)]
SILENT_SECONDS, SETTLING_SECONDS, WINDOW_SECONDS = 6, 20, 6
# Each is a fault, an MTU and a cap.
CASES = {
    "jumbo": ("pause", 9000, "5mbit"),
    "thin": ("pause", 1500, "1mbit"),
    "jumbo-cut": ("cut", 9000, "5mbit"),
    "thin-cut": ("cut", 1500, "1mbit"),
}


@dataclasses.dataclass
class Traffic:
    link_bytes: int  # Both ways.
    connections: int  # Opened by the gateway, or to it.
    segments: int  # Sent by all the other nodes, to anybody.

    def __sub__(self, earlier):
        pairs = zip(dataclasses.astuple(self), dataclasses.astuple(earlier), strict=True)
        return Traffic(*(now - then for now, then in pairs))


def shell(script, prefix=()):
    subprocess.run([*prefix, "sh", "-ec", script], check=True)


def tcp_counts(pid):
    lines = Path(f"/proc/{pid}/net/snmp").read_text().splitlines()
    names, values = (line.split()[1:] for line in lines if line.startswith("Tcp:"))
    return dict(zip(names, map(int, values), strict=True))


class System:
    def __init__(self, binary, root, mtu):
        self.binary, self.root, self.credentials = binary, root, root / "credentials"
        self.far = subprocess.Popen(["unshare", "--net", "sleep", "infinity"]).pid
        while os.readlink(f"/proc/{self.far}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.01)
        self.inside = "nsenter", "--target", str(self.far), "--net"
        shell(
            f"ip link set lo up mtu {mtu}; "
            + "".join(f"ip address add {host}/32 dev lo; " for host in HOSTS)
            + f"ip link add wire mtu {mtu} type veth peer name wire mtu {mtu} netns {self.far}; "
            f"ip address add {ROUTER}/24 dev wire; ip link set wire up"
        )
        shell(
            f"ip link set lo up; ip address add {FAR}/24 dev wire; ip link set wire up; "
            f"ip route add default via {ROUTER}",
            self.inside,
        )

    def start(self, nodes=NODES, settings='worker_memory = "128MiB"\n'):
        self.sql_host = [*HOSTS, FAR][[gateways for _, gateways, _ in nodes].index(1)]
        making = [self.binary, "credentials", "--to", self.credentials, "--host", self.sql_host]
        subprocess.run(making, check=True, stdout=subprocess.DEVNULL)
        text = f'name = "storms"\ncluster_size = 4\ncredentials = "{self.credentials}"\n'
        text += f'[settings]\n{settings}disk_reserve = "16MiB"\n'
        for host, (members, gateways, workers) in zip([*HOSTS, FAR], nodes, strict=True):
            text += (
                f'[[machine]]\nhost = "{host}"\ndirectory = "{self.root / host}"\n'
                f"councils = {members}\ngateways = {gateways}\nworkers = {workers}\n"
                "node_port = 7400\nsql_port = 5439\nconsole_port = 8439\n"
            )
        topology = self.root / "topology.toml"
        topology.write_text(text)
        up = [self.binary, "up", "--topology", topology, "--detach", "--no-restart", "--machine"]
        commands = [[*up, host] for host in HOSTS] + [[*self.inside, *up, FAR]]
        starts = [subprocess.Popen(command, stdout=subprocess.DEVNULL) for command in commands]
        assert not any([start.wait(300) for start in starts]), "the system did not start"

    def connect(self):
        """From beside the gateway, so that the client's own traffic stays off the link."""
        password = (self.credentials / "password").read_text().strip()
        with open("/proc/self/ns/net") as own, open(f"/proc/{self.far}/ns/net") as far:
            enter(far if self.sql_host == FAR else own)
            try:
                url = f"postgresql://understudy:{password}@{self.sql_host}:5439/understudy"
                return psycopg.connect(url, autocommit=True)
            finally:
                enter(own)

    def on_both_sides(self, script):
        shell(script)
        shell(script, self.inside)

    def gateway_pid(self):
        for process in Path("/proc").glob("[0-9]*"):
            if b"gateway-0" in (process / "cmdline").read_bytes().split(b"\0"):
                return int(process.name)
        raise AssertionError("the gateway is not running")

    def traffic(self):
        lines = Path(f"/proc/{self.far}/net/dev").read_text().splitlines()
        wire = next(line for line in lines if "wire:" in line).split(":")[1].split()
        far = tcp_counts(self.far)
        opened = far["ActiveOpens"] + far["PassiveOpens"]
        return Traffic(int(wire[0]) + int(wire[8]), opened, tcp_counts("self")["OutSegs"])

    def count(self, name, seconds):
        before = self.traffic()
        time.sleep(seconds)
        counted = self.traffic() - before
        print(f"  {name}, {seconds} s: {counted}", flush=True)
        return counted


def enter(namespace):
    assert ctypes.CDLL(None).setns(namespace.fileno(), 0) == 0


def run(system, fault, rate):
    """Gives what went wrong."""
    system.start()
    session = system.connect()
    session.execute("CREATE TABLE sales (id bigint PRIMARY KEY, amount bigint)")
    session.execute("BEGIN")
    with session.cursor().copy("COPY sales FROM STDIN") as copy:
        copy.write("".join(f"{n}\t1\n" for n in range(ROWS)))
    time.sleep(WINDOW_SECONDS)
    system.on_both_sides(f"tc qdisc add dev wire root tbf rate {rate} burst 20k latency 1s")
    calm = system.count("calm", WINDOW_SECONDS)

    gateway = system.gateway_pid()
    if fault == "pause":
        os.kill(gateway, signal.SIGSTOP)
    else:
        system.on_both_sides(
            "nft 'add table inet cut; add chain inet cut in { type filter hook input priority 0; };"
            " add rule inet cut in iifname wire drop'"
        )
    silent = system.count("silent", SILENT_SECONDS)
    if fault == "pause":
        assert Path(f"/proc/{gateway}/stat").read_text().rsplit(")")[-1].split()[0] == "T"
        os.kill(gateway, signal.SIGCONT)
    else:
        system.on_both_sides("nft delete table inet cut")
    settling = system.count("settling", SETTLING_SECONDS)
    after = system.count("after", WINDOW_SECONDS)

    # A pause breaks no connection. A cut breaks those that were in use, and each is opened again.
    opened = silent.connections + settling.connections
    most_opened = WORKERS // 2 if fault == "pause" else 6 * WORKERS
    findings = {
        "the cut broke no connection": fault == "cut" and opened == 0,
        "the others sent more while the gateway was silent": silent.segments > 1.5 * calm.segments,
        "too many connections were opened": opened > most_opened,
        "the link is busier than it was": after.link_bytes > 3 * calm.link_bytes,
        "connections are still being opened": after.connections > WORKERS // 8,
    }
    problems = [finding for finding, is_found in findings.items() if is_found]
    # What is sent from here on is the commit's own, and is not judged.
    system.on_both_sides("tc qdisc delete dev wire root")
    try:
        session.execute("COMMIT")
        assert session.execute("SELECT sum(amount) FROM sales").fetchone() == (ROWS,)
    except psycopg.Error as error:
        problems.append(f"the commit failed: {error}")
    return problems


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--inside", type=Path, help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    binary = arguments.binary.resolve()
    if arguments.inside:
        assert os.getppid() == 1, "this must be alone in its namespaces"
        fault, mtu, rate = CASES[arguments.cases[0]]
        shell(f"mount -t tmpfs storms {arguments.inside}")
        problems = run(System(binary, arguments.inside, mtu), fault, rate)
        print("\n".join(f"  FAILED: {problem}" for problem in problems) or "  passed")
        return bool(problems)
    statuses = []
    for case in arguments.cases:
        print(case, flush=True)
        with tempfile.TemporaryDirectory() as root:
            # The shell is the first process of the namespace, and so reaps the nodes that detach.
            inside = [sys.executable, "-B", __file__, binary, "--cases", case, "--inside", root]
            statuses.append(subprocess.call([*SANDBOX, "sh", "-c", '"$@"; exit', "-", *inside]))
    return any(statuses)


if __name__ == "__main__":
    sys.exit(main())
