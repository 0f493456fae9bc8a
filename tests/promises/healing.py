"""Faults that last until the council has made a machine's nodes again on others."""

import signal

import sweeping
from faults import CATCH_UP_LIMIT, KILLED, SILENT, Stuck
from machines import wait_until
from record import now

GATEWAYS_FATE = {"destroy": "dead", "power cut": "dead", "cut off": "cut_off"}


class Director(sweeping.Director):
    def heal(self, how, leader=False):
        """The machine returns only once its nodes are whole elsewhere. A peer of each moved worker
        then loses its disk, so that the rows which they share come from the rebuilt copy alone."""
        machine = self._victim(leader)
        workers, nodes = machine.workers, sorted(set(machine.nodes) - {machine.gateway})
        with self.fault(f"{how}, and heal", nodes, SILENT, **{GATEWAYS_FATE[how]: [machine]}):
            self._silence(machine, how)
            self._await(lambda: self._is_healed(machine), f"{nodes} being whole elsewhere")
            self._bring_back(machine, how)

        def leftovers():
            return [node for node in nodes if machine.pids(node) or (machine.disk / node).exists()]

        wait_until(lambda: not leftovers(), 30, 0.5)
        self.expect("former-seat-stays", "the old processes and directories", leftovers(), [])
        self._follow_seats()
        peers = [self._peer_of(worker) for worker in workers]
        with self.fault("kill the peers of moved workers, empty disk", peers, KILLED):
            self._empty(*peers)

    def interrupt_healing(self, how, mishap, leader=False, head_start=0):
        """When a moved worker has run for up to `head_start` seconds, either a peer loses its disk,
        or everything loses power. The silent machine then returns, perhaps with the only copy of
        some rows."""
        system, machine = self.system, self._victim(leader)
        worker = self.rng.choice(machine.workers)
        others = [other for other in self.machines if other is not machine]
        pair = [worker, self._peer_of(worker)]
        with self.fault(f"{how}, and begin to heal", machine, **{GATEWAYS_FATE[how]: [machine]}):
            self._silence(machine, how)
            self._await(lambda: any(it.pids(worker) for it in others), f"{worker}'s move")
            self.rest(0, head_start)
            # So little data would otherwise be rebuilt before the mishap could be arranged.
            moved = system.signal(signal.SIGSTOP, [pid for it in others for pid in it.pids(worker)])
            if mishap == "lose a peer":
                with self.fault("lose a peer during a rebuild", pair, down=pair):
                    self._empty(pair[1])
                    system.signal(signal.SIGCONT, moved)
                    self.rest(1, 3)
                    self._bring_back(machine, how)
            else:
                with self.fault("power cut during a rebuild", dead=self.machines, outage=True):
                    system.power_off(*others)
                    for other in others:
                        other.power_on()
                    self._bring_back(machine, how)
            self._await(self._is_healed, "the end of every rebuild")
        self._follow_seats()

    def _victim(self, leader):
        leading = self.system.leader()
        others = [it for it in self.machines if it.workers and it is not leading]
        return leading if leader else self.rng.choice(others)

    def _peer_of(self, worker):
        cluster = next(cluster for cluster in self.system.clusters if worker in cluster)
        return self.rng.choice([peer for peer in cluster if peer != worker])

    def _empty(self, *workers):
        self.system.kill(*workers)
        for worker in workers:
            self.system.replace_disk(worker)
        self.system.start(*workers)

    def _silence(self, machine, how):
        if how == "cut off":
            self.system.cut([machine], self.machines)
            self.system.cut(self.machines, [machine])
        else:
            self.system.power_off(machine)

    def _bring_back(self, machine, how):
        if how == "destroy":
            machine.format()
        self.system.heal() if how == "cut off" else machine.power_on()

    def _is_healed(self, silent=None):
        """Of a silent machine's nodes, only the gateway stays there."""
        report = self.system.report()
        return not report["healing"]["rebuilds"] and all(
            node["state"] == "serving" and not (silent and node["machine"] == silent.host)
            for node in report["nodes"]
            if not (silent and node["name"] == silent.gateway)
        )

    def _await(self, condition, what):
        if not wait_until(condition, CATCH_UP_LIMIT):
            healing, unfit = self.system.report()["healing"], self.system.not_serving()
            self.flag("never-healed", f"no sign of {what}: {healing}; not serving: {unfit}")
            raise Stuck

    def _follow_seats(self):
        """So that later faults find each node where it now runs."""
        nodes = self.system.status()
        for machine in self.machines:
            machine.nodes = [node["name"] for node in nodes if node["machine"] == machine.host]
        self.note(act="seats", nodes=[machine.nodes for machine in self.machines], at=now())
        members = [node["name"] for node in nodes if node["role"] == "council"]
        together = [
            sorted(shared)
            for group in (members, *self.system.clusters)
            for machine in self.machines
            if len(shared := set(group) & set(machine.nodes)) > 1
        ]
        self.expect("machine-shared", "the peers that share a machine", together, [])
