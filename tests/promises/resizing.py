"""Faults during a `resize` that moves all of one machine's workers to a machine with none."""

import subprocess

import healing
from faults import CATCH_UP_LIMIT, SILENT, Stuck
from machines import wait_until


class Director(healing.Director):
    def resize(self, victim=None, step=None):
        """At the step, the `source`, the `destination` or a `peer` is destroyed and comes back
        empty, or the `command` is killed, or `everything` loses power."""
        source = self.rng.choice([it for it in self.machines if it.workers])
        destination = next(it for it in self.machines if not it.workers)
        peer = self.rng.choice([it for it in self.machines if it not in (source, destination)])
        workers = source.workers
        source.nodes = [node for node in source.nodes if node not in workers]
        destination.nodes += workers
        arguments = "--topology", self.system.write_topology()
        has_reached = {
            "copy": lambda it: (destination.disk / it).exists(),
            "switch": lambda it: not source.pids(it),
            "catch-up": lambda it: (destination.disk / it / "identity").exists(),
            "deletion": lambda it: not (source.disk / it).exists(),
        }.get(step)
        name = f"resize, and lose {victim} at the {step}" if victim else "resize"
        others = self._processes_but(workers)
        with self.fault(name, workers, None if victim else SILENT):
            if victim:
                command = self._begin_resize(arguments)
                if not wait_until(lambda: any(map(has_reached, workers)), CATCH_UP_LIMIT, 0.005):
                    self.flag("never-resized", f"no sign of the {step} of {workers}")
                    raise Stuck
                machine = {"source": source, "destination": destination, "peer": peer}.get(victim)
                if machine:
                    # A peer and a worker that is between machines are two of one cluster.
                    self._destroy(machine, workers + peer.workers if machine is peer else ())
                elif victim == "everything":
                    self._cut_all_power()
                else:
                    command.kill()
                command.wait()
            if not self.run("resize", *arguments, anomaly="never-resized"):
                raise Stuck
        self._follow_seats()
        self.expect("never-resized", "the moved workers", destination.workers, workers)
        if victim in (None, "command"):
            what = "the processes of the workers that stay"
            self.expect("bystander-restarted", what, self._processes_but(workers), others)

    def _processes_but(self, moving):
        return {w: sorted(m.pids(w)) for m in self.machines for w in m.workers if w not in moving}

    def _begin_resize(self, arguments):
        words = self.system.binary, "resize", "--dir", self.system.operator, *arguments
        with open(self.system.out / "commands.log", "a") as log:
            return subprocess.Popen(words, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def _destroy(self, machine, down):
        with self.fault("destroy during a resize", machine, dead=[machine], down=down):
            self._silence(machine, "destroy")
            self.rest(1, 8)
            self._bring_back(machine, "destroy")
            self._await(self._is_healed, "the end of every rebuild")

    def _cut_all_power(self):
        with self.fault("power cut during a resize", dead=self.machines, outage=True):
            self.system.power_off(*self.machines)
            for machine in self.machines:
                machine.power_on()
            self._await(self._is_healed, "the end of every rebuild")
