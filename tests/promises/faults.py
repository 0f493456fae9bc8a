"""The faults. Each goes in the record with what it excuses."""

import collections
import contextlib
import json
import threading
import time

import strangers
from machines import DROP, DROP_CALLS, DROP_LARGE, DROP_SOME, REFUSE_CALLS, Machine, wait_until
from record import Kept, now

# How long a small request may wait, and the anomaly if it waits longer.
KILLED, SILENT = (1, "waits-for-a-kill"), (3, "waits-for-silence")
STALLED, LOSSY = (3, "waits-for-a-disk"), (10, "waits-for-quarantine")
CATCH_UP_LIMIT = 120
SEGMENTS, THIRD_COPIES = "slice-*/*.segment", "third-copies/*"


class Stuck(Exception):
    """The system did not recover, so the scenario cannot go on."""


def contents(directory):
    return {
        path.relative_to(directory): path.read_bytes()
        for path in directory.rglob("*")
        if path.is_file()
    }


class Director:
    """Breaks the system. Every method that injects a fault also ends it, and waits until all nodes
    serve."""

    def __init__(self, system, rng, out, workloads):
        self.system, self.rng, self.machines = system, rng, system.machines
        self.workloads, self.txns = workloads, collections.defaultdict(Kept)
        self.events, self.depth, self.backups = open(out / "events.jsonl", "a", buffering=1), 0, []
        self.patterns_hit = set()

    def note(self, **event):
        print(json.dumps(event), file=self.events)

    def flag(self, anomaly, detail):
        self.note(anomaly=anomaly, detail=detail, at=now())

    def expect(self, anomaly, what, got, right):
        """Something that the operator saw, for the judge to compare."""
        self.note(claim=anomaly, what=what, got=got, right=right, at=now())

    def run(self, verb, *arguments, anomaly="command-failed"):
        status, output = self.system.command(verb, *arguments)
        if status:
            self.flag(anomaly, f"`{verb}` ended with {status}: {output[-400:]}")
        return not status

    @contextlib.contextmanager
    def fault(
        self, name, target="", limit=None, dead=(), cut_off=(), paused=(), down=(), outage=False
    ):
        """`dead`, `cut_off` and `paused` are the machines whose gateways are so. `down` are workers
        of which two are in one cluster. An inner fault ends when no rows are refused, and an outer
        one when every node serves."""
        fault = {
            "fault": name,
            "target": str(target),
            "began": now(),
            "limit": limit,
            "down": down,
            "outage": outage,
            "dead": [m.index for m in dead],
            "cut_off": [m.index for m in cut_off],
            "paused": [m.index for m in paused],
        }
        self.depth += 1
        try:
            yield fault
            fault["relieved"] = now()
            if self.depth > 1 and not wait_until(
                lambda: not self.system.command("status")[0], 60, 0.2
            ):
                self.flag(
                    "stays-refused",
                    f"after {name} {target}: {self.system.command('status')[1][-600:]}",
                )
            if self.depth == 1 and not self.system.becomes_whole(CATCH_UP_LIMIT):
                self.flag("never-catches-up", f"after {name} {target}: {self.system.not_serving()}")
                raise Stuck
        finally:
            self.depth -= 1
            self.note(**{"relieved": now()} | fault, ended=now())

    def rest(self, shortest=2, longest=5):
        time.sleep(self.rng.uniform(shortest, longest))

    def machine(self, leader=None):
        """Any machine, or one that does or does not lead the council."""
        leading = self.system.leader()
        return self.rng.choice([m for m in self.machines if leader in (None, m is leading)])

    def one_in_each_cluster(self):
        return [self.rng.choice(cluster) for cluster in self.system.clusters]

    def workers_to_signal(self):
        """No two are in one cluster, and their processes have no others."""
        if self.system.shape.workers_per_process == 1:
            return self.one_in_each_cluster()
        return self.system.process_with(self.one_in_each_cluster()[0])

    def two_in_a_cluster(self):
        return self.rng.sample(self.rng.choice(self.system.clusters), 2)

    def old_disks(self, nodes):
        with self.fault("copy disk", nodes, SILENT):
            self.system.pause(*nodes)
            copies = [self.system.copy_disk(node) for node in nodes]
            self.system.resume(*nodes)
        self.rest(0.1, 4)
        return copies

    def kill_workers(self, disk="same", times=1):
        workers = self.one_in_each_cluster()
        copies = self.old_disks(workers) if disk == "old" else [None] * len(workers)
        with self.fault(f"kill workers, {disk} disk", workers, KILLED):
            self.system.kill(*workers)
            self.rest(0, 5)
            for worker, copy in zip(workers, copies) if disk != "same" else ():
                self.system.replace_disk(worker, copy)
            for _ in range(times - 1):
                self.system.start(*workers)
                self.rest(0, 0.6)
                self.system.kill(*workers)
            self.system.start(*workers)

    def outgrow_the_record(self):
        """Only `status` can tell that commits have neither a second disk nor a missed-change
        record."""
        with self.fault("kill workers for long", workers := self.one_in_each_cluster(), KILLED):
            self.system.kill(*workers)
            self.rest(12, 12)
            self.expect("one-disk", "the slices on one disk", self._on_one_disk(), [])
            self.system.start(*workers)

    def _on_one_disk(self):
        return [it for node in self.system.status() for it in node.get("slices_on_one_disk", ())]

    def require_more_data_than_memory(self, memory_bytes):
        stored = [node["stored_bytes"] for node in self.system.status() if node["role"] == "worker"]
        self.note(act="measure", stored_bytes=stored, at=now())
        assert min(stored) > memory_bytes, f"the workers store only {stored} bytes"

    def pause_workers(self):
        with self.fault("pause workers", workers := self.workers_to_signal(), SILENT):
            self.system.pause(*workers)
            self.rest(0.5, 7)
            self.system.resume(*workers)

    def strike_council(self, how, disk="same"):
        node = self.machine(leader=True).council
        copy = self.old_disks([node])[0] if disk == "old" else None
        with self.fault(f"{how} leader, {disk} disk", node, SILENT):
            self.system.kill(node) if how == "kill" else self.system.pause(node)
            self.rest(1, 5)
            if disk != "same":
                self.system.replace_disk(node, copy)
            self.system.start(node) if how == "kill" else self.system.resume(node)

    def kill_gateway(self):
        machine = self.machine()
        with self.fault("kill gateway", machine, KILLED, dead=[machine]):
            self.system.kill(machine.gateway)
            self.rest(0, 2)
            self.system.start(machine.gateway)

    def pause_gateway(self, seconds):
        machine = self.machine()
        with self.fault("pause gateway", machine, SILENT, paused=[machine]):
            self.system.pause(machine.gateway)
            time.sleep(seconds)
            self.system.resume(machine.gateway)

    def pause_machine(self, leader=None):
        machine = self.machine(leader)
        with self.fault("pause machine", machine, SILENT, paused=[machine]):
            self.system.pause(*machine.nodes)
            self.rest(2, 12)
            self.system.resume(*machine.nodes)

    def strike_together(self, how):
        """All that may be down at once: a worker of each cluster, the leader and another member,
        and a gateway."""
        leader, machine = self.machine(leader=True), self.machine()
        nodes = [
            *(self.one_in_each_cluster() if how == "kill" else self.workers_to_signal()),
            leader.council,
            self.machine(leader=False).council,
            machine.gateway,
        ]
        stop, revive = (
            (self.system.kill, self.system.start)
            if how == "kill"
            else (self.system.pause, self.system.resume)
        )
        with self.fault(
            f"{how} together", nodes, SILENT, **{"dead" if how == "kill" else "paused": [machine]}
        ):
            stop(*nodes)
            self.rest(5, 8)
            revive(*nodes)

    def power_cycle(self, machine, empty):
        self.system.power_off(machine)
        self.rest(2, 7)
        if empty:
            machine.format()
        machine.power_on()

    def lose_machine(self, leader=None, empty=False):
        machine = self.machine(leader)
        with self.fault(
            "destroy machine" if empty else "power cut", machine, SILENT, dead=[machine]
        ):
            self.power_cycle(machine, empty)

    def cut_off(self, how="both ways", leader=None, seconds=(4, 12)):
        machine = self.machine(leader)
        with self.fault(f"cut off, {how}", machine, SILENT, cut_off=[machine]):
            if how != "deaf":
                self.system.cut([machine], self.machines)
            if how != "mute":
                self.system.cut(self.machines, [machine])
            self.rest(*seconds)
            self.system.heal()

    def cut_partly(self, others=1, one_way=False, leader=None, seconds=(5, 12)):
        machine = self.machine(leader)
        rest = self.rng.sample([m for m in self.machines if m is not machine], others)
        with self.fault(
            "partial partition" + ", one way" * one_way,
            f"{machine} from {[m.index for m in rest]}",
            SILENT,
        ):
            self.system.cut([machine], rest)
            self.system.cut(rest, [] if one_way else [machine])
            self.rest(*seconds)
            self.system.heal()

    def block_calls(self, rule, inward, leader):
        """Either nobody can call one machine, or it can call nobody. Calls the other way get their
        replies."""
        machine = self.machine(leader)
        name = f"{'refuse' if rule == REFUSE_CALLS else 'drop'} calls {'to' if inward else 'from'}"
        with self.fault(name, machine, SILENT, cut_off=[machine]):
            self.system.cut(
                *((self.machines, [machine]) if inward else ([machine], self.machines)), rule
            )
            self.rest(10, 12)
            self.system.heal()

    def block_port(self, role, rule):
        """Some machines cannot call one node. At least one other can, so nothing is excused."""
        machine = self.machine(leader=True if role == "council" else None)
        others = [m for m in self.machines if m is not machine]
        callers = self.rng.sample(others, self.rng.randint(1, len(others) - 1))
        port = ("council", "gateway", "worker").index(role)
        target = f"{machine.nodes[port]} from {[m.index for m in callers]}"
        with self.fault(f"{'refuse' if rule == REFUSE_CALLS else 'drop'} calls", target, SILENT):
            self.system.cut(callers, [machine], rule.replace("7400-7499", str(7400 + port)))
            self.rest(5, 8)
            self.system.heal()

    def lose_large_packets(self):
        machine = self.machine()
        with self.fault("lose large packets", machine, LOSSY, cut_off=[machine]):
            self.system.cut(self.machines, [machine], DROP_LARGE)
            self.rest(25, 25)
            self.system.heal()

    def pause_after_a_partition(self):
        """Two machines lose touch for a while. As soon as they are back in touch, the workers of a
        third pause."""
        one, other, third = self.rng.sample(self.machines, 3)
        with self.fault("partial partition", f"{one} from {other}", SILENT):
            self.system.cut([one, other], [one, other])
            self.rest(3, 6)
            self.system.heal()
        with self.fault("pause workers", third.workers, SILENT):
            self.system.pause(*third.workers)
            self.rest(13, 13)
            self.system.resume(*third.workers)

    def lose_packets_and_die(self, empty=True):
        machine, percent = self.machine(), self.rng.randint(25, 50)
        with self.fault("lose packets, then die", f"{machine}, {percent}%", LOSSY, dead=[machine]):
            self.system.cut([machine], self.machines, DROP_SOME.format(percent))
            self.rest(2, 15)
            self.power_cycle(machine, empty)
            self.system.heal()

    def fill_disk(self, leave):
        machine = self.machine()
        with self.fault("full disk", f"{machine}, {leave >> 20} MiB left"):
            machine.fill_disk(leave)
            self.rest(6, 10)
            machine.free_disk()
            self.system.start(*[node for node in machine.nodes if not self.system.pids(node)])

    def stall_disk(self):
        machine = self.machine()
        with self.fault("stalled disk", machine, STALLED), machine.disk_stalled():
            self.rest(6, 10)

    def hang_disks(self, calls, back_up=False):
        """The workers go on answering pings. Unlike a frozen file system, this can block reads."""
        with self.fault(f"hung {calls}", workers := self.one_in_each_cluster(), STALLED):
            self.system.switch(workers, **{f"{calls}_hang": True})
            if back_up:
                self.back_up(kill=False)
            self.rest(10, 12)
            self.system.switch(workers)

    def set_clock(self, seconds, leader=None, kill=False):
        """One machine's clock is wrong, perhaps when its nodes start. That excuses nothing."""
        machine = self.machine(leader)
        with self.fault("wrong clock", f"{machine}, {seconds:+} s", SILENT, dead=[machine] * kill):
            self.system.switch(machine.nodes, clock_error=seconds)
            self.rest(3, 4)
            if kill:
                self.power_cycle(machine, empty=False)
                self.rest(3, 4)
            self.system.switch(machine.nodes)

    def start_on_foreign_directories(self, role):
        """The nodes must not serve, and must leave those directories as they were."""
        nodes = self.one_in_each_cluster() if role == "worker" else [self.machine(True).council]
        with self.fault("foreign directory", nodes, SILENT):
            self.system.kill(*nodes)
            own = [self.system.copy_disk(node) for node in nodes]
            for node in nodes:
                self.system.replace_disk(node, self.system.foreign[node])
            before = [contents(self.system.directory(node)) for node in nodes]
            for _ in range(3):
                self.system.start(*nodes)
                self.rest(1.5, 2)
                serving = set(nodes) - set(self.system.not_serving())
                self.expect("foreign-directory-used", "the nodes that serve", sorted(serving), [])
                self.system.kill(*nodes)
            for node, copy, files in zip(nodes, own, before):
                is_intact = contents(self.system.directory(node)) == files
                self.expect("foreign-directory-used", f"{node}'s being intact", is_intact, True)
                self.system.foreign[node] = self.system.copy_disk(node)
                self.system.replace_disk(node, copy)
            self.system.start(*nodes)

    def take_council_back(self, disk):
        """Every member starts on an old or an empty disk, and later on its own again."""
        members = [machine.council for machine in self.machines]
        with self.fault(f"{disk} council", dead=self.machines, outage=True):
            old = self.old_disks(members) if disk == "old" else [None] * len(members)
            self.system.kill(*members)
            own = [self.system.copy_disk(member) for member in members]
            for copies in old, own:
                self.system.kill(*members)
                for member, copy in zip(members, copies):
                    self.system.replace_disk(member, copy)
                self.system.start(*members)
                self.rest(5, 6)
            self._mend_everything()

    def fail_disk(self):
        machine = self.machine()
        with self.fault("failed disk", machine, SILENT):
            machine.fail_disk()
            self.rest(4, 6)
            with self.fault("power cut", machine, SILENT, dead=[machine]):
                self.power_cycle(machine, empty=False)
                self.system.becomes_whole(CATCH_UP_LIMIT)

    def flip_bits(self):
        with self.fault("flipped bits", workers := self.one_in_each_cluster(), SILENT):
            self.system.kill(*workers)
            for worker in workers:
                self._damage(worker, "**/*")
            self.system.start(*workers)
            self.rest()
        self._repair()

    def _damage(self, worker, pattern, is_chosen=lambda written: True):
        """Flips a bit in each of up to eight files. A running worker may delete any meanwhile."""
        paths, damaged = list(self.system.directory(worker).glob(pattern)), []
        for path in self.rng.sample(sorted(paths), len(paths)):
            with contextlib.suppress(OSError), open(path, "r+b") as file:
                facts = path.stat()
                if len(damaged) < 8 and facts.st_size and is_chosen(facts.st_mtime):
                    file.seek(offset := self.rng.randrange(min(facts.st_size, 1 << 20)))
                    flipped = bytes([file.read(1)[0] ^ 4])
                    file.seek(offset)
                    file.write(flipped)
                    damaged.append(f"{path.parent.name}/{path.name}")
                    self.patterns_hit.add(pattern)
        self.note(act="damage", nodes=[worker], files=damaged, at=now())

    def require_damage(self):
        """Or else a change to the files' names would leave the scenario with no fault."""
        assert self.patterns_hit >= {SEGMENTS, THIRD_COPIES}, f"only {self.patterns_hit} were hit"

    def _repair(self):
        self.system.command("check")  # It repairs whatever no read has met, but then reports it.
        self.run("check", anomaly="copies-differ")

    def damage_catch_up(self, whose):
        """One copy of some files goes bad while a worker is away or catching up. Another worker
        has each of them, which for the survivor's new files is the third worker."""
        first, survivor = self.two_in_a_cluster()
        with self.fault(f"damage the {whose}'s files", f"{first}, {survivor}", SILENT) as fault:
            self.system.kill(first)
            self.rest(6, 8)
            if whose == "survivor":
                self._damage(survivor, SEGMENTS, lambda at: fault["began"] + 2 < at < now() - 1)
            self.system.start(first)
            for _ in range(6 * (whose == "newcomer")):
                self.rest(0, 0.2)
                self._damage(first, SEGMENTS)
        self._repair()

    def two_down(self, how):
        workers = self.two_in_a_cluster()
        stop, revive = (
            (self.system.kill, self.system.start)
            if how == "kill"
            else (self.system.pause, self.system.resume)
        )
        with self.fault(f"{how} one of two", workers):
            with self.fault(f"{how} two in a cluster", workers, down=workers) as fault:
                stop(*workers)
                fault["struck"] = now()
                time.sleep(13)
                fault["reviving"] = now()
                revive(workers[0])
            self.rest()
            revive(workers[1])

    def lose_survivor(self, disk, away=(2, 6), damage=False):
        """The first to die comes back alone. Only a third worker, or the survivor's disk, has what
        it missed. With `damage`, each third worker has had to repair its files by then."""
        first, survivor = self.two_in_a_cluster()
        copy = self.old_disks([survivor])[0] if disk == "old" else None
        with self.fault("kill a worker", first):
            self.system.kill(first)
            self.rest(*away)
            cluster = next(cluster for cluster in self.system.clusters if first in cluster)
            for third in sorted(set(cluster) - {first, survivor}) * damage:
                with self.fault("damage a third copy", third, down=[first, third]):
                    self.system.kill(third)
                    self._damage(third, THIRD_COPIES)
                    self.system.start(third)
                self.rest(3, 4)
            self.expect("one-disk", "the slices on one disk", self._on_one_disk(), [])
            with self.fault(f"lose the survivor, {disk} disk", survivor, down=[first, survivor]):
                self.system.kill(survivor)
                if disk != "same":
                    self.system.replace_disk(survivor, copy)
                    self.system.start(survivor)
                    self.rest()
                self.system.start(first)
            self.rest(1, 2)
            if disk == "same":
                self.system.start(survivor)

    def return_stale_alone(self, disk):
        """In a cluster of two, whoever lacks commits must refuse until its peer is back."""
        first, survivor = self.two_in_a_cluster()
        copy = self.old_disks([first])[0] if disk == "old" else None
        with self.fault("kill a worker", first):
            self.system.kill(first)
            self.rest(3, 5)
            with self.fault(f"return alone, {disk} disk", first, down=[first, survivor]):
                self.system.kill(survivor)
                if disk != "same":
                    self.system.replace_disk(first, copy)
                self.system.start(first)
                self.rest(6, 9)
                self.system.start(survivor)

    def lose_majority(self):
        members = [
            machine.council
            for machine in self.rng.sample(self.machines, len(self.machines) // 2 + 1)
        ]
        with self.fault("pause the council's majority", members, outage=True):
            self.system.pause(*members)
            self.rest(9, 12)
            self.system.resume(*members)

    def cut_all_power(self, victim="comes back", ailing=False):
        """One machine, the victim, may come back empty or much later. Any one may have been ailing
        before."""
        unlucky, ill = self.rng.choice(self.machines), self.rng.choice(self.machines)
        with self.fault(
            f"{ill} ails" if ailing else "all is well", dead=[ill, unlucky], cut_off=[ill]
        ):
            for _ in range(self.rng.randint(1, 3) * ailing):
                self._misbehave(ill, may_lose_disks=False)
                self.rest(0, 3)
            with self.fault(
                "power cut of everything",
                f"and {unlucky} {victim}",
                dead=self.machines,
                outage=True,
            ):
                self.system.power_off(*[machine for machine in self.machines if machine.namespace])
                if victim == "is empty":
                    unlucky.format()
                for machine in self.rng.sample(self.machines, len(self.machines)):
                    if machine is not unlucky or victim != "is late":
                        machine.power_on()
            if victim == "is late":
                self.rest()
                unlucky.power_on()

    def torment(self, seconds):
        """One machine suffers one thing after another, with no time to recover. The rest are
        sound."""
        machine, end = self.machine(), now() + seconds
        with self.fault("torment", machine, dead=[machine], cut_off=[machine]):
            while now() < end:
                self._misbehave(machine, may_lose_disks=True)
                self.rest(0, 2.5)
            self._mend_everything()

    def riot(self, seconds):
        """Anything may happen to any number of machines, except that no disk is lost. Refusals are
        excused."""
        end = now() + seconds
        with self.fault("riot", dead=self.machines, outage=True):
            while now() < end:
                self._misbehave(self.rng.choice(self.machines), may_lose_disks=False)
                self.rest(0, 0.8)
                if self.rng.random() < 0.2:
                    self._mend_everything()
            self._mend_everything()

    def _misbehave(self, machine, may_lose_disks):
        system, rng = self.system, self.rng
        nodes = rng.sample(machine.nodes, rng.randint(1, len(machine.nodes)))
        others = rng.sample(
            [m for m in self.machines if m is not machine], rng.randint(1, len(self.machines) - 1)
        )
        act = rng.choice(
            ("kill", "restart", "pause", "power", "deaf", "mute", "cut", "lossy", "mend", "mend")
        )
        act = act if machine.namespace else "mend"
        empty = may_lose_disks and act in ("restart", "power") and rng.random() < 0.5
        self.note(
            act=act,
            machine=machine.index,
            nodes=nodes,
            others=[m.index for m in others],
            empty=empty,
            at=now(),
        )
        if act in ("kill", "restart"):
            system.kill(*nodes)
            for node in nodes * empty:
                system.replace_disk(node)
            system.start(*nodes * (act == "restart"))
        elif act == "pause":
            system.pause(*nodes)
        elif act == "power":
            system.power_off(machine)
            if empty:
                machine.format()
        elif act == "mend":
            self._mend(machine)
        else:
            rule = (
                DROP_SOME.format(rng.randint(20, 60))
                if act == "lossy"
                else rng.choice((DROP, DROP, DROP_CALLS, REFUSE_CALLS))
            )
            system.cut([machine], others * (act != "deaf"), rule)
            system.cut(others, [machine] * (act in ("deaf", "cut")), rule)

    def _mend(self, machine):
        if not machine.namespace:
            machine.power_on()
            wait_until(lambda: len(self.system.pids(*machine.nodes)) == len(machine.nodes), 5)
        self.system.heal()
        self.system.resume(*machine.nodes)
        self.system.start(*[node for node in machine.nodes if not self.system.pids(node)])

    def _mend_everything(self):
        self.note(act="mend everything", at=now())
        for machine in self.machines:
            self._mend(machine)

    def drain(self):
        with self.fault("drain", worker := self.one_in_each_cluster()[0], KILLED):
            self.run("drain", worker)
            self.rest()
            self.system.start(worker)

    def restart(self, gateways=False):
        with self.fault(
            "restart" + " --gateways" * gateways, limit=SILENT, dead=self.machines * gateways
        ):
            self.run("restart", *["--gateways"] * gateways)

    def replace_machine(self):
        """The old machine returns for a while, and its gateway's clients find it. It is then
        emptied and replaces the spare, so that they have their gateway back."""
        old = self.rng.choice(self.machines[1:])  # The operator works on the first.
        spare = Machine(self.system, old.index, spare=True)
        with self.fault("replace", old, SILENT, dead=[old], cut_off=[old]):
            self._replace(old, spare)
            old.power_on()
            self.rest(8, 10)
            self.expect(
                "old-machine-heeded", "the nodes not serving", self.system.not_serving(), []
            )
            self.system.power_off(old)
            old.format()
            self._replace(spare, old)
        spare.disk.rmdir()

    def _replace(self, dead, new):
        self.system.power_off(dead)
        self.rest(1, 4)
        self.machines[dead.index] = new
        self.run("replace", "--topology", self.system.write_topology())
        new.power_on()
        if not self.system.becomes_whole(CATCH_UP_LIMIT):
            self.flag("never-catches-up", f"on {new.host}: {self.system.not_serving()}")
            raise Stuck

    def salvage(self):
        """One worker's disk is old and its peer's is empty. Commits to the rows that they share are
        given up only since the old disk's time, and only if `salvage` says so."""
        workers, since = self.two_in_a_cluster(), now()
        # Of two workers, one is evicted and keeps its own disk: no third has the latest commits.
        is_old_disk = len(sum(self.system.clusters, [])) > 2
        with self.fault("lose both disks", workers, down=workers):
            if not is_old_disk:
                self.system.kill(workers[0])
                self.rest(3, 4)
                self.expect("one-disk-unsaid", "a warning", bool(self._on_one_disk()), True)
                copy = self.system.copy_disk(workers[0])
            else:
                copy = self.old_disks(workers[:1])[0]
                self.rest(2, 3)
            self.system.kill(*workers)
            self.system.replace_disk(workers[0], copy)
            self.system.replace_disk(workers[1])
            self.system.start(*workers)
            self.rest(4, 5)
            _, warning = self.system.command("salvage")
            is_refused = bool(self.system.command("status")[0])
            self.expect("salvaged-unasked", "rows being refused without --yes", is_refused, True)
            if "WOULD BE LOST" in warning:
                self.note(
                    given_up=workers,
                    since=since,
                    until=now(),
                    warning=warning,
                    loses_unsettled=is_old_disk and "just before" in warning,
                )
            self.run("salvage", "--yes")

    def intrude(self):
        for attempt in strangers.ATTEMPTS:
            for what, succeeded in attempt(self.system):
                self.expect("stranger-admitted", what, succeeded, False)
        if self.system.credentials:
            self.expect("password-shown", "files", strangers.find_the_password(self.system), [])

    def back_up(self, kill):
        """`run.py` restores it when the load has stopped, and the result must be a snapshot from
        that time."""
        path, workers = (
            self.system.root / f"backup-{len(self.backups)}",
            self.one_in_each_cluster() * kill,
        )
        with self.fault("backup", workers) as fault:
            killing = threading.Timer(self.rng.uniform(0.05, 0.5), self.system.kill, workers)
            killing.start()
            if self.run("backup", "--to", path, anomaly="backup-failed"):
                self.backups.append((path, fault["began"], now()))
            killing.join()
            self.system.start(*workers)
