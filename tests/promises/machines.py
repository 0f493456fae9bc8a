"""A system of several machines, and the ways to break them.

Each machine has a network namespace and an ext4 disk of its own. Each node is a process, unless the
shape has workers share them. The caller is on the switch between the machines, where no partition
reaches it. It must be alone in its own network, mount and process namespaces, so that nothing here
touches the host or outlives the run."""

import contextlib
import dataclasses
import fcntl
import json
import os
import shutil
import signal
import struct
import subprocess
import tempfile
import time
from pathlib import Path

DISK_BYTES = 4 << 30
EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING = 0x8004587D, 2
FLOCK = struct.Struct("hhqqi4x")
NO_LOOPBACK_ROUTE = (
    "ip link set lo up; ip address del 127.0.0.1/8 dev lo; ip address add 127.0.0.1/32 dev lo"
)

# What a machine does with the packets of some others. The last two spare the replies to its own
# calls.
DROP, DROP_SOME, DROP_LARGE = "drop", "numgen random mod 100 lt {} drop", "meta length gt 1400 drop"
RESET = "reject with tcp reset"
DROP_CALLS, REFUSE_CALLS = "tcp dport 7400-7499 drop", "tcp dport 7400-7499 reject with tcp reset"

EVERYDAY = "probe append bank batch small load rules sequence catalog"

# A system of another size, on the operator's own machine, for what is restored.
OTHER_URL = "postgresql://understudy@127.0.0.1:5439/understudy"
OTHER_TOPOLOGY = """
name = "restored"
settings = { worker_memory = "512MiB", gateway_memory = "1GiB" }
machine = [{ host = "127.0.0.1", directory = ".", councils = 3, gateways = 1, workers = 3 }]
"""


@dataclasses.dataclass(frozen=True)
class Shape:
    """`workers` has a number for each machine. Every machine also has a gateway."""

    workers: tuple = (2, 2, 2, 1, 1)
    cluster_size: int = 4
    members: int = 5  # Up to this many machines have a member of the council.
    settings: tuple = ()
    workers_per_process: int = 1
    pace: float = 1  # Of the clients, so that six cores are enough.
    workloads: str = EVERYDAY
    secure: bool = False  # Off the loopback interface, and so with credentials.
    rigged: bool = False  # With `rig.c` in every node.
    has_a_past: bool = False  # The machines once ran another system of the same name.
    begins_old: bool = False  # An earlier release runs until `Director.upgrade`.
    racks: str = ""  # A letter for each machine.


def shell(script, prefix=()):
    subprocess.run([*prefix, "sh", "-ec", script], check=True)


def wait_until(condition, seconds, pause=0.05):
    """The condition's first true value, or its last false one."""
    deadline = time.monotonic() + seconds
    while not (value := condition()) and time.monotonic() < deadline:
        time.sleep(pause)
    return value


def is_paused(*pids):
    return any(Path(f"/proc/{pid}/stat").read_text().rsplit(") ")[-1][0] == "T" for pid in pids)


class Machine:
    def __init__(self, system, index, spare=False):
        """A spare has the nodes of the machine with that index, at another address."""
        self.system, self.index, self.port = system, index, index + 50 * spare
        self.host = f"{system.network}.{self.port + 1}"
        self.disk, self.image, self.topology = (
            system.root / f"m{self.port}{ending}" for ending in ("", ".img", ".toml")
        )
        self.gateway, first = f"gateway-{index}", sum(system.shape.workers[:index])
        self.nodes = [f"council-{index}"] * (index < system.shape.members) + [self.gateway]
        self.nodes += [f"worker-{first + n}" for n in range(system.shape.workers[index])]
        self.rack, self.namespace = system.shape.racks[index : index + 1], None
        self.disk.mkdir()
        self.format()

    def __str__(self):
        return f"machine-{self.index}"

    @property
    def council(self):
        return next((node for node in self.nodes if node.startswith("council")), None)

    @property
    def workers(self):
        return [node for node in self.nodes if node.startswith("worker")]

    @property
    def inside(self):
        return "nsenter", "--target", str(self.namespace.pid), "--net"

    def format(self):
        shell(
            f"rm -f {self.image}; truncate -s {DISK_BYTES} {self.image}; "
            "mkfs.ext4 -q -m 0 -N 65536 -J size=16 -E lazy_itable_init=1,lazy_journal_init=1 "
            f"{self.image}"
        )

    def power_on(self):
        shell(f"mount -o loop,discard,noinit_itable {self.image} {self.disk}")
        if not (self.disk / "logs").is_symlink():
            (self.disk / "logs").symlink_to(
                self.system.out / "logs"
            )  # So that they outlive the disk.
        self.namespace = subprocess.Popen(["unshare", "--net", "sleep", "infinity"])
        wait_until(
            lambda: (
                os.readlink(f"/proc/{self.namespace.pid}/ns/net")
                != os.readlink("/proc/self/ns/net")
            ),
            5,
        )
        shell(
            f"ip link add name port{self.port} type veth peer name wire netns "
            f"{self.namespace.pid}; "
            f"ip link set port{self.port} master switch up"
        )
        shell(
            f"{NO_LOOPBACK_ROUTE}; echo 1 >/proc/sys/net/ipv4/conf/wire/route_localnet; "
            f"ip link set wire address 02:00:00:00:01:{self.port:02}; "
            f"ip address add {self.host}/24 dev wire; ip link set wire up",
            self.inside,
        )
        with open(self.system.out / "commands.log", "a") as log:
            subprocess.Popen(
                [
                    *self.inside,
                    self.system.binary,
                    "up",
                    "--topology",
                    self.topology,
                    "--machine",
                    self.host,
                    "--detach",
                    "--no-restart",
                ],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=self.system.environment,
            )

    def unplug(self):
        """The first half of a power cut: nothing more is sent, and nothing more reaches the
        disk."""
        shell("ip link set wire down", self.inside)
        self.system.signal(signal.SIGSTOP, self.pids())
        self.fail_disk()

    def fail_disk(self):
        """From now on every write fails, and whatever has not been synced never will be."""
        descriptor = os.open(self.disk, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", WITHOUT_FLUSHING))
        os.close(descriptor)

    def forget(self):
        """The second half: its processes, its connections and whatever it had not synced are
        gone."""
        wait_until(lambda: not self.system.signal(signal.SIGKILL, self.pids()), 30)
        shell(f"ip link del port{self.port}")
        self.namespace.kill()
        self.namespace.wait()
        self.namespace = None
        assert wait_until(
            lambda: not subprocess.run(["umount", self.disk], capture_output=True).returncode, 30
        )

    def pids(self, node=None):
        """One node's process, or all of the machine's."""
        if self.system.may_share(node):
            return self._holders(node)
        found = []
        for pid in filter(str.isdigit, os.listdir("/proc")):
            with contextlib.suppress(OSError):
                words = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
                if {str(self.disk), self.host} & set(words) and (
                    not node or "node" in words and node in words
                ):
                    found.append(int(pid))
        return found

    def _holders(self, node):
        """A process that workers come to and leave holds a lock on the name of each."""
        with contextlib.suppress(OSError), open(self.disk / "run" / node) as name:
            wanted = FLOCK.pack(fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0)
            kind, *_, pid = FLOCK.unpack(fcntl.fcntl(name, fcntl.F_GETLK, wanted))
            return [pid] * (kind != fcntl.F_UNLCK)
        return []

    def filter(self, senders, rule):
        hosts = ", ".join(sender.host for sender in senders)
        shell(
            "nft 'add table ip faults; add chain ip faults in { type filter hook input priority 0; "
            "}; "
            f"add rule ip faults in ip saddr {{ {hosts} }} {rule}'",
            self.inside,
        )

    def heal(self):
        if self.namespace:
            shell("nft flush ruleset", self.inside)

    def fill_disk(self, leave=0):
        with open(self.disk / "ballast", "ab") as ballast:
            size = max(4096, shutil.disk_usage(self.disk).free - leave)
            with contextlib.suppress(OSError):
                os.posix_fallocate(ballast.fileno(), 0, size + (0 if leave else 64 << 20))

    def free_disk(self):
        (self.disk / "ballast").unlink()

    @contextlib.contextmanager
    def disk_stalled(self):
        shell(f"fsfreeze --freeze {self.disk}")
        try:
            yield
        finally:
            shell(f"fsfreeze --unfreeze {self.disk}")


class System:
    def __init__(self, binary, old_binary, shape, out):
        self.binary, self.new_binary = old_binary if shape.begins_old else binary, binary
        self.shape, self.out = shape, out
        self.root, self.files = out / "machines", out / "machines" / "files"
        self.operator, self.network = self.root / "operator", f"{10 if shape.secure else 127}.1.0"
        self.machines, self.credentials, self.environment = [], None, None

    def __enter__(self):
        (self.out / "logs").mkdir()
        self.root.mkdir()
        shell(
            f"mount -t tmpfs -o size=8g machines {self.root}; {NO_LOOPBACK_ROUTE}; "
            "ip link add name switch address 02:00:00:00:00:99 type bridge; "
            "echo 1 >/proc/sys/net/ipv4/conf/switch/route_localnet; "
            f"ip address add {self.network}.100/24 dev switch; ip link set switch up"
        )
        self.machines = [Machine(self, index) for index in range(len(self.shape.workers))]
        self.urls = [
            f"postgresql://understudy@{machine.host}:5439/understudy" for machine in self.machines
        ]
        if self.shape.secure:
            self._secure()
        if self.shape.rigged:
            self._rig()
        self.files.mkdir()
        self.operator.mkdir()
        (self.operator / "machine").write_text(self.machines[0].host)
        shutil.copy(self.write_topology(), self.operator / "topology.toml")
        if self.shape.has_a_past:
            self._run_another_system()
        self._power_on()
        self.clusters = self.reported_clusters()
        return self

    def __exit__(self, *_):
        for machine in self.machines:
            if machine.namespace:
                machine.unplug()
        for machine in self.machines:
            if machine.namespace:
                machine.forget()

    def _power_on(self):
        for machine in self.machines:
            machine.power_on()
        assert self.becomes_whole(120), f"the system did not start: {self.not_serving()}"

    def _secure(self):
        self.credentials = self.make_credentials(self.root / "credentials")
        self.password = (self.credentials / "password").read_text().strip()
        self.urls = [
            f"{url}?password={self.password}&require_auth=scram-sha-256&sslmode=verify-full"
            f"&sslrootcert={self.credentials}/authority.pem"
            for url in self.urls
        ]

    def _rig(self):
        switches, library = self.root / "switches", self.root / "rig.so"
        shell(f"mkdir {switches}; cc -shared -fPIC -o {library} {Path(__file__).parent}/rig.c")
        self.environment = os.environ | {"LD_PRELOAD": str(library), "SWITCHES": str(switches)}
        self.switch([node for machine in self.machines for node in machine.nodes])

    def _run_another_system(self):
        """It starts several times, so that its terms and epochs are ahead of its successor's."""
        for _ in range(4):
            self._power_on()
            self.power_off(*self.machines)
        self._power_on()
        self.foreign = {}
        for machine in self.machines:
            self.kill(*machine.nodes)
            self.foreign |= {node: self.copy_disk(node) for node in machine.nodes}
        self.power_off(*self.machines)
        for machine in self.machines:
            machine.format()

    def make_credentials(self, directory):
        hosts = [word for machine in self.machines for word in ("--host", machine.host)]
        status, output = self.call(["credentials", "--to", directory, *hosts])
        assert not status, output
        return directory

    def switch(self, nodes, clock_error=0, reads_hang=False, writes_hang=False):
        for node in nodes:
            # The node has mapped the file, which must therefore not be truncated.
            descriptor = os.open(self.root / "switches" / node, os.O_WRONLY | os.O_CREAT)
            os.write(descriptor, struct.pack("iiii", clock_error, reads_hang, writes_hang, 0))
            os.close(descriptor)

    def hung_calls(self, node):
        """How many calls to its disk have hung since its switches were last set."""
        return struct.unpack("iiii", (self.root / "switches" / node).read_bytes())[-1]

    def write_topology(self):
        """Gives it to every machine that is in it, and returns one of the files."""
        for machine in self.machines:
            machine.topology.write_text(self.describe(self.credentials))
        return self.machines[0].topology

    def describe(self, credentials):
        settings = {
            "worker_memory": "512MiB",
            "gateway_memory": "1GiB",
            "file_locations": str(self.files),
        }
        lines = ['name = "check"', f"cluster_size = {self.shape.cluster_size}"]
        lines += [f'credentials = "{credentials}"'] * bool(credentials) + ["[settings]"]
        if self.shape.workers_per_process > 1:
            lines += [f"workers_per_process = {self.shape.workers_per_process}"]
        lines += [
            f'{key} = "{value}"' for key, value in (settings | dict(self.shape.settings)).items()
        ]
        for machine in self.machines:
            lines += [
                "[[machine]]",
                f'host = "{machine.host}"',
                f'directory = "{machine.disk}"',
                f"councils = {int(bool(machine.council))}",
                "gateways = 1",
                f"workers = {len(machine.workers)}",
            ]
            lines += [f'rack = "{machine.rack}"'] * bool(machine.rack)
        return "\n".join(lines)

    def describe_another(self):
        """Gives the directory from which that system can be started."""
        (directory := self.root / "restored").mkdir()
        (directory / "machine").write_text("127.0.0.1")
        (directory / "topology.toml").write_text(OTHER_TOPOLOGY)
        return directory

    def command(self, verb, *arguments, directory=None, prefix=()):
        return self.call([verb, "--dir", directory or self.operator, *arguments], prefix)

    def call(self, words, prefix=()):
        """The program's exit status and output."""
        with tempfile.TemporaryFile("a+") as output:  # Not a pipe, which nodes would inherit.
            try:
                status = subprocess.run(
                    [*prefix, self.binary, *map(str, words)],
                    stdin=subprocess.DEVNULL,
                    stdout=output,
                    stderr=output,
                    env=self.environment,
                    timeout=180,
                ).returncode
            except subprocess.TimeoutExpired:
                status = "timeout"
            output.seek(0)
            return status, output.read()

    def report(self, directory=None):
        return json.loads(self.command("status", "--json", directory=directory)[1])

    def status(self, directory=None):
        return self.report(directory)["nodes"]

    def reported_clusters(self):
        workers = [node for node in self.status() if node["role"] == "worker"]
        return [
            [node["name"] for node in workers if node["cluster"] == cluster]
            for cluster in sorted({node["cluster"] for node in workers})
        ]

    def not_serving(self, directory=None):
        return [
            node["name"]
            for node in self.status(directory)
            if node["state"] != "serving" or node.get("quarantined")
        ]

    def becomes_whole(self, seconds):
        return wait_until(lambda: not self.not_serving(), seconds, pause=0.2)

    def leader(self):
        leaders = wait_until(
            lambda: [node["name"] for node in self.status() if node.get("leader")], 30
        )
        return self.machine_of(leaders[0])

    def machine_of(self, node):
        return next(machine for machine in self.machines if node in machine.nodes)

    def directory(self, node):
        return self.machine_of(node).disk / node

    def pids(self, *nodes):
        return [pid for node in nodes for pid in self.machine_of(node).pids(node)]

    def may_share(self, node):
        return self.shape.workers_per_process > 1 and str(node).startswith("worker")

    def process_with(self, node):
        """The nodes that a signal for this one would reach."""
        pids = self.pids(node)
        others = self.machine_of(node).workers if pids and self.may_share(node) else []
        return sorted({node, *(other for other in others if self.pids(other) == pids)})

    @staticmethod
    def signal(number, pids):
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)
        return pids

    def kill(self, *nodes):
        """It spares the other workers of their processes, unless those are paused."""
        sharing = [node for node in nodes if not set(self.process_with(node)) <= set(nodes)]
        for machine in self.machines:
            if stopped := [node for node in sharing if node in machine.nodes]:
                status, output = self.command("stop", *stopped, directory=machine.disk)
                assert not status or is_paused(*self.pids(*stopped)), output
        self.signal(signal.SIGKILL, self.pids(*nodes))
        wait_until(lambda: not self.pids(*nodes), 30)

    def pause(self, *nodes):
        self.signal(signal.SIGSTOP, self.pids(*nodes))

    def resume(self, *nodes):
        self.signal(signal.SIGCONT, self.pids(*nodes))

    def start(self, *nodes):
        for node in nodes:
            machine = self.machine_of(node)
            self.command("start", node, directory=machine.disk, prefix=machine.inside)

    def power_off(self, *machines):
        for machine in machines:
            shell("ip link set wire down", machine.inside)
        for machine in machines:
            machine.unplug()
        for machine in machines:
            machine.forget()

    def cut(self, senders, receivers, rule=DROP):
        """Loses packets in one direction."""
        for receiver in receivers:
            if receiver.namespace and (
                others := [sender for sender in senders if sender is not receiver]
            ):
                receiver.filter(others, rule)

    def heal(self):
        for machine in self.machines:
            machine.heal()

    def copy_disk(self, node):
        """The directory of a node that is paused or dead."""
        copy = Path(tempfile.mkdtemp(dir=self.root)) / node
        shell(f"cp -a --sparse=always {self.directory(node)} {copy}")
        return copy

    def replace_disk(self, node, copy=None):
        shutil.rmtree(self.directory(node), ignore_errors=True)
        if copy:
            shell(
                f"cp -a --sparse=always {copy} {self.directory(node)}; rm -r {copy}; sync -f "
                f"{self.directory(node)}"
            )
