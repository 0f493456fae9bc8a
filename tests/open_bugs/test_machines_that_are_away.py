"""Systems of several machines, each of which is a loopback address. See docs/design/seats.md."""

import json
import shutil
import subprocess
import tempfile
from pathlib import Path

import lab
import psycopg
import pytest


class Refused(Exception):
    """The bug. A failed assertion is a fault of the case."""


is_open = pytest.mark.xfail(strict=True, raises=Refused)


class Fleet:
    """The first machine has the gateway. `workers` and `members` have a count for each machine."""

    def __init__(self, workers, cluster_size, settings="", members=(1,)):
        self.root, self.port = Path(tempfile.mkdtemp(prefix="case-")), lab.free_ports(12)
        self.machines, self.commands = range(len(workers)), []
        text = f'name = "case"\ncluster_size = {cluster_size}\n'
        text += f'[settings]\nworker_memory = "256MiB"\n{settings}\n'
        for nth, count in enumerate(workers):
            councils = members[nth] if nth < len(members) else 0
            text += (
                f'[[machine]]\nhost = "127.0.0.{nth + 1}"\ndirectory = "{self.root}/{nth}"\n'
                f"councils = {councils}\ngateways = {int(nth == 0)}\nworkers = {count}\n"
                f"sql_port = {self.port}\nconsole_port = {self.port + 1}\n"
                f"node_port = {self.port + 2}\n"
            )
        (self.root / "topology.toml").write_text(text)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for command in self.commands:
            command.kill()
            command.wait()
        for machine in self.machines:
            self.run("down", machine)
        shutil.rmtree(self.root, ignore_errors=True)

    def begin_up(self, machine):
        words = ["up", "--detach", "--topology", self.root / "topology.toml"]
        words += ["--machine", f"127.0.0.{machine + 1}"]
        quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        self.commands.append(subprocess.Popen([lab.BINARY, *words], **quiet))
        return self.commands[-1]

    def run(self, verb, machine, *arguments):
        words = [lab.BINARY, verb, "--dir", self.root / str(machine), *arguments]
        return subprocess.run(words, capture_output=True, text=True, timeout=180)

    def status(self):
        return json.loads(self.run("status", 0, "--json").stdout)

    def ask(self, statement):
        url = f"postgresql://understudy@127.0.0.1:{self.port}/understudy?connect_timeout=5"
        try:
            with psycopg.connect(url, autocommit=True) as session:
                return lab.outcome(session, statement)
        except psycopg.OperationalError:
            return "no connection"

    def expect(self, query, rows):
        try:
            lab.wait_until(lambda: self.ask(query) == rows, 10, query)
        except AssertionError as error:
            raise Refused from error


@is_open
def test_a_system_that_is_vouched_for_opens_with_half_of_its_workers():
    with Fleet(workers=[1, 1], cluster_size=2) as fleet:
        fleet.begin_up(0)
        lab.wait_until(lambda: fleet.run("vouch", 0).returncode == 0, 60, "it is founded")
        fleet.expect("SELECT 1", [(1,)])


@is_open
def test_a_former_directory_serves_its_rows_when_two_peers_are_lost_during_a_rebuild():
    settings = 'heal_after = "3s"\nrebuild_rate = "64KiB"'
    with Fleet(workers=[0, 1, 1, 1], cluster_size=3, settings=settings) as fleet:
        assert not any(it.wait() for it in [fleet.begin_up(nth) for nth in fleet.machines])
        # All the rows are in one slice, so the moved worker soon has its others.
        rows = "SELECT 1 AS store, md5(k::text) FROM generate_series(1, 600000) k"
        fleet.ask("CREATE TABLE sale (store int, item text) DISTRIBUTED BY (store)")
        assert fleet.ask(f"INSERT INTO sale {rows}") == "INSERT 0 600000"
        holders = {it.parts[-4] for it in fleet.root.glob("*/worker-*/slice-*/*.segment")}
        moved, peer = sorted(map(int, holders))
        (other,) = {1, 2, 3} - {moved, peer}
        fleet.run("down", moved)

        def is_half_built():
            status = fleet.status()
            (node,) = [it for it in status["nodes"] if it["name"] == f"worker-{moved - 1}"]
            return status["healing"]["rebuilds"] and node.get("current_copies") == 2

        lab.wait_until(is_half_built, 60, "it is current for the other peer's slices")
        fleet.run("down", other)
        lab.wait_until(lambda: fleet.status()["healing"]["alerts"], 60, "it is given up")
        fleet.run("down", peer)
        fleet.begin_up(moved)
        fleet.expect("SELECT count(*) FROM sale WHERE store = 1", [(600000,)])


@is_open
def test_a_restart_takes_a_setting_that_was_edited_on_a_spare():
    with Fleet(workers=[1, 1, 0], cluster_size=2, settings='history_retention = "2h"') as fleet:
        assert not any(it.wait() for it in [fleet.begin_up(nth) for nth in fleet.machines])
        file = fleet.root / "2/topology.toml"
        assert '"2h"' in file.read_text()
        file.write_text(file.read_text().replace('"2h"', '"5h"'))
        assert fleet.run("restart", 0).returncode == 0
        if '"5h"' not in (fleet.root / "0/topology.toml").read_text():
            raise Refused
