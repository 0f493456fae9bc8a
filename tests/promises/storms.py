"""Faults in quick succession, bad links, stuttering processes, rotting files and shortages."""

import contextlib
import itertools
import os
import resource
import shutil
import signal
import time

import series
from faults import KILLED, LOSSY, SEGMENTS, SILENT
from machines import DROP_SOME, RESET, shell
from record import now


class Director(series.Director):
    def storm(self, seconds, ways=("kill", "kill", "kill", "empty", "pause", "drain")):
        """A worker of each cluster fails as soon as the last serves. A statement meets several."""
        end = now() + seconds
        while now() < end:
            way = self.rng.choice(ways)
            workers = self.workers_to_signal() if way == "pause" else self.one_in_each_cluster()
            with self.fault(f"storm, {way}", workers, SILENT if way == "pause" else KILLED):
                if way == "pause":
                    self.system.pause(*workers)
                    self.rest(0.2, 3)
                    self.system.resume(*workers)
                    continue
                if way == "drain":
                    self.run("drain", *(workers := workers[:1]))
                self.system.kill(*workers)
                for worker in workers * (way == "empty"):
                    self.system.replace_disk(worker)
                self.rest(0, self.rng.choice((0, 0.3, 1.5)))
                self.system.start(*workers)

    def lose_packets(self, percent):
        machine = self.machine()
        with self.fault("lose packets", f"{machine}, {percent}%", LOSSY, paused=[machine]):
            self.system.cut([machine], self.machines, DROP_SOME.format(percent))
            self.system.cut(self.machines, [machine], DROP_SOME.format(percent))
            self.rest(10, 14)
            self.system.heal()

    def meanwhile(self, seconds, kill):
        """Perhaps one worker of each cluster is dead for the middle third."""
        workers = self.one_in_each_cluster() * kill
        for act in self.system.kill, self.system.start, lambda *_: None:
            time.sleep(seconds / 3)
            act(*workers)

    def narrow_links(self, rate, queue, everywhere=True, kill=False):
        machines = self.machines if everywhere else [self.machine()]
        with self.fault(
            f"links of {rate}, queue {queue}, kill {kill}", [m.index for m in machines]
        ):
            for machine in machines:
                limit = f"root tbf rate {rate} burst 64k latency {queue}"
                shell(f"tc qdisc add dev wire {limit}", machine.inside)
                shell(f"tc qdisc add dev port{machine.port} {limit}")
            self.meanwhile(24, kill)
            for machine in machines:
                shell("tc qdisc del dev wire root", machine.inside)
                shell(f"tc qdisc del dev port{machine.port} root")

    def bad_switch(self, per_mille, verdict="drop", kill=False):
        """All machines lose a few of each other's packets, or have a few connections reset."""
        rule = f"tcp flags & (syn | rst) == 0 numgen random mod 1000 lt {per_mille} {verdict}"
        with self.fault(f"{verdict} {per_mille} in 1000, kill {kill}"):
            self.system.cut(self.machines, self.machines, rule)
            self.meanwhile(18, kill)
            self.system.heal()

    def reset_connections(self, per_mille):
        machine = self.machine()
        rule = f"tcp flags & (syn | rst) == 0 numgen random mod 1000 lt {per_mille} {RESET}"
        with self.fault(f"reset {per_mille} in 1000", machine, paused=[machine]):
            self.system.cut(self.machines, [machine], rule)
            self.rest(12, 12)
            self.system.heal()

    def stutter(self, stopped, running):
        workers, end = self.workers_to_signal(), now() + 14
        with self.fault(f"stutter {stopped}/{running}", workers):
            pids = self.system.pids(*workers)
            while now() < end:
                for number, seconds in (signal.SIGSTOP, stopped), (signal.SIGCONT, running):
                    self.system.signal(number, pids)
                    time.sleep(seconds)

    def freeze_all(self, seconds, gateways=True):
        """As when the host of all the virtual machines stalls."""
        nodes = [n for m in self.machines for n in m.nodes if gateways or n != m.gateway]
        with self.fault(f"freeze all for {seconds} s, gateways {gateways}"):
            self.system.pause(*nodes)
            time.sleep(seconds)
            self.system.resume(*nodes)

    def rot(self, how):
        """Many segments of a worker in each cluster go bad. A restart first empties its cache."""
        workers = self.one_in_each_cluster()
        with self.fault(f"rot, {how}", workers):
            self.system.kill(*workers)
            self.system.start(*workers)
            for _ in range(12):
                for path in [p for w in workers for p in self.system.directory(w).glob(SEGMENTS)]:
                    with contextlib.suppress(OSError):
                        facts = path.stat()
                        if (
                            self.rng.random() > 0.15
                            or not facts.st_size
                            or facts.st_mtime > now() - 2
                        ):
                            continue
                        if how == "delete":
                            path.unlink()
                        elif how == "shorten":
                            os.truncate(path, self.rng.randrange(facts.st_size))
                        else:
                            with open(path, "r+b") as file:
                                file.seek(at := self.rng.randrange(facts.st_size))
                                flipped = bytes([file.read(1)[0] ^ 4])
                                file.seek(at)
                                file.write(flipped)
                time.sleep(1)
        self._repair()

    def exhaust_descriptors(self):
        workers = self.workers_to_signal()
        with self.fault("no file descriptors", workers):
            limits = {
                pid: resource.prlimit(pid, resource.RLIMIT_NOFILE)
                for pid in self.system.pids(*workers)
            }
            for pid, (_, hard) in limits.items():
                resource.prlimit(
                    pid, resource.RLIMIT_NOFILE, (len(os.listdir(f"/proc/{pid}/fd")) - 3, hard)
                )
            self.rest(10, 10)
            for pid, limit in limits.items():
                with contextlib.suppress(OSError):
                    resource.prlimit(pid, resource.RLIMIT_NOFILE, limit)
            self.system.start(*[worker for worker in workers if not self.system.pids(worker)])

    def exhaust_inodes(self):
        machine = self.machine()
        with self.fault("no inodes", machine):
            (ballast := machine.disk / "inodes").mkdir()
            end, names = now() + 14, itertools.count()
            while now() < end:
                try:
                    (ballast / str(next(names))).touch()
                except OSError:
                    time.sleep(0.05)
            shutil.rmtree(ballast)
            self.system.start(*[node for node in machine.nodes if not self.system.pids(node)])
