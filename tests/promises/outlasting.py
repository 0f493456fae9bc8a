"""Faults that last until small requests have been answered.

No limit in seconds is set, but that of a hang. So the verdict is the same on a busy machine: either
the requests end without the failed node, or they wait for its return, which never comes."""

import contextlib

import slowness
from faults import KILLED, SILENT, STALLED
from record import Client
from workloads import Probe


class Director(slowness.Director):
    probe = None

    def outlast(self, how):
        machine = self.machine(leader=True if how == "leader" else None)
        spared = self.rng.choice([it for it in self.machines if it is not machine])
        client = Client(self.txns["probe"], self.system.urls, "director", spared.index)
        keys = self._key_of_each_slice(client)
        limit = {"kill": KILLED, "disk": STALLED}.get(how, SILENT)
        gateway = {"power": {"dead": [machine]}, "gateway": {"paused": [machine]}}.get(how, {})
        with self.fault(f"{how}, until answered", machine, limit, **gateway):
            with self._struck(how, machine, client, keys):
                requests = (self.probe.request(client, k, it) for it in (True, False) for k in keys)
                failed = next((str(t) for t in requests if t.outcome != "ok"), None)
            self.expect("waits-for-the-fault", "the request that had no answer", failed, None)
        for session in client, *client.peers.values():
            session.close()

    def _key_of_each_slice(self, client):
        """Among the rows that only readers have."""
        if not self.probe:
            self.probe = Probe()
            self.probe.locate(client)
        unwritten = self.probe.workers[: len(self.machines) * Probe.KEYS]
        keys = {workers: k for k, workers in enumerate(unwritten)}
        assert {primary for primary, _ in keys} == set(sum(self.system.clusters, []))
        return sorted(keys.values())

    @contextlib.contextmanager
    def _struck(self, how, machine, client, keys):
        system = self.system
        nodes = {"leader": [machine.council], "gateway": [machine.gateway]}.get(
            how, machine.workers
        )
        with contextlib.ExitStack() as relief:
            if how == "gateway":
                holder = client.at(machine.index)
                relief.enter_context(holder.txn("hold", "ROLLBACK"))
                holder.change(1, "UPDATE probe SET n = -1 WHERE k = %s", keys[0])
            if how == "kill":
                system.kill(*nodes)
                relief.callback(system.start, *nodes)
            elif how == "power":
                system.power_off(machine)
                relief.callback(machine.power_on)
            elif how == "disk":
                relief.enter_context(machine.disk_stalled())
            else:
                system.pause(*nodes)
                relief.callback(system.resume, *nodes)
            yield
