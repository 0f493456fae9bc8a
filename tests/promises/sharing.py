"""Faults of one worker in a process that goes on, and of a whole process."""

import storms
from faults import KILLED, SILENT, STALLED


class Director(storms.Director):
    def _process(self):
        processes = map(self.system.process_with, sum(self.system.clusters, []))
        shared = [workers for workers in processes if len(workers) > 1]
        assert shared, "no worker shares its process"
        return self.rng.choice(shared)

    def _expect_unharmed(self, neighbours, pids):
        """They run where they did, and have kept their copies."""
        what = f"the processes of {neighbours}"
        self.expect("bystander-restarted", what, self.system.pids(*neighbours), pids)
        struck = sorted(set(neighbours) & set(self.system.not_serving()))
        self.expect("neighbour-struck", "the neighbours that do not serve", struck, [])

    def _one_and_its_neighbours(self):
        neighbours = self._process()
        worker = neighbours.pop(self.rng.randrange(len(neighbours)))
        return worker, neighbours, self.system.pids(*neighbours)

    def stop_one(self, disk="same"):
        worker, neighbours, pids = self._one_and_its_neighbours()
        with self.fault(f"stop one of a process, {disk} disk", worker, KILLED):
            self.system.kill(worker)
            assert not self.system.pids(worker), f"{worker} has not stopped"
            self.rest(1, 4)
            self._expect_unharmed(neighbours, pids)
            if disk == "empty":
                self.system.replace_disk(worker)
            self.system.start(worker)

    def stop_alone(self):
        """`stop` of workers that have their processes to themselves."""
        with self.fault("stop workers", workers := self.one_in_each_cluster(), KILLED):
            for worker in workers:
                disk = self.system.machine_of(worker).disk
                status, output = self.system.command("stop", worker, directory=disk)
                self.expect("command-failed", f"the status of `stop`: {output}", status, 0)
            self.expect("command-failed", "their processes", self.system.pids(*workers), [])
            self.rest(1, 4)
            self.system.start(*workers)

    def hang_one_disk(self, calls, stop=False):
        """If it is stopped meanwhile, it can start again only once its disk has answered."""
        worker, neighbours, pids = self._one_and_its_neighbours()
        with self.fault(f"hung {calls} of one of a process", worker, STALLED):
            self.system.switch([worker], **{f"{calls}_hang": True})
            self.rest(7, 9)
            assert self.system.hung_calls(worker), f"no call of {worker} has hung"
            self._expect_unharmed(neighbours, pids)
            self.system.kill(*[worker] * stop)
            self.system.switch([worker])
            self.system.start(*[worker] * stop)

    def kill_process(self):
        with self.fault("kill a process", workers := self._process(), KILLED):
            self.system.kill(*workers)
            assert not self.system.pids(*workers), f"{workers} are still running"
            self.rest(0, 4)
            self.system.start(*workers)

    def start_beside_a_pause(self):
        """A worker that would return to a paused process must find another."""
        worker, neighbours, pids = self._one_and_its_neighbours()
        with self.fault("pause a process, and start one of its own", neighbours, SILENT):
            self.system.kill(worker)
            self.system.pause(*neighbours)
            self.system.start(worker)
            is_elsewhere = bool(set(self.system.pids(worker)) - set(pids))
            self.expect("command-failed", f"the start of {worker} elsewhere", is_elsewhere, True)
            self.rest(3, 6)
            self.system.resume(*neighbours)
