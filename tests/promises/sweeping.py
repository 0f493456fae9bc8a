"""Faults that strike several machines by design: a rack's loss, and an upgrade."""

import shutil

import faults
from faults import SILENT
from machines import wait_until


class Director(faults.Director):
    def lose_rack(self, how):
        """One that has several machines. If it is cut off, they can still talk to each other."""
        system, racks = self.system, self.system.shape.racks
        name = self.rng.choice(sorted(rack for rack in set(racks) if racks.count(rack) > 1))
        rack = [machine for machine in self.machines if machine.rack == name]
        others = [machine for machine in self.machines if machine not in rack]
        nodes = [node for machine in rack for node in machine.nodes]
        shared = [cluster for cluster in system.clusters if len(set(cluster) & set(nodes)) > 1]
        self.expect("rack-shared", f"the clusters with two workers in rack {name}", shared, [])
        way = {"cut off": "cut_off", "pause": "paused"}.get(how, "dead")
        with self.fault(f"{how} rack", name, SILENT, **{way: rack}):
            if how == "cut off":
                system.cut(rack, others)
                system.cut(others, rack)
                self.rest(6, 12)
                system.heal()
            elif how == "pause":
                system.pause(*nodes)
                self.rest(4, 10)
                system.resume(*nodes)
            else:
                system.power_off(*rack)
                self.rest(4, 8)
                for machine in rack:
                    if how == "destroy":
                        machine.format()
                    machine.power_on()

    def upgrade(self, away):
        """The old program loses power under load, and the new one starts on what it left. With
        `away`, a machine has missed the last commits and returns only later. Afterwards some
        workers are put back to disks that the old program wrote."""
        system, workers = self.system, self.one_in_each_cluster()
        copies, absent = self.old_disks(workers), [self.machine()] * away
        with self.fault("power cut" if away else "all is well", *map(str, absent), dead=absent):
            system.power_off(*absent)
            self.rest(4, 6)
            with self.fault("upgrade", dead=self.machines, outage=True):
                present = [machine for machine in self.machines if machine not in absent]
                system.power_off(*present)
                system.binary = system.new_binary
                for machine in self.rng.sample(present, len(present)):
                    machine.power_on()
                # The operator's directory stands in for a machine's, which now holds the clusters.
                clusters = self.rng.choice(present).disk / "clusters.json"
                if wait_until(clusters.exists, 30):
                    shutil.copy(clusters, system.operator)
            self.rest(4, 6)
            for machine in absent:
                machine.power_on()
        self.expect("upgrade-regroups", "the clusters", system.reported_clusters(), system.clusters)
        self.rest()
        with self.fault("kill workers, disk from before the upgrade", workers, faults.KILLED):
            system.kill(*workers)
            for worker, copy in zip(workers, copies, strict=True):
                system.replace_disk(worker, copy)
            system.start(*workers)
