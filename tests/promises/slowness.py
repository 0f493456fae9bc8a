"""A machine that is short of the processor."""

import contextlib
import re
import signal
import threading
import time

import sharing
from faults import KILLED, SILENT
from machines import is_paused, wait_until
from record import Client

# Seconds of each turn. The machine keeps a quarter of its speed.
STOPPED, RUNNING = 0.045, 0.015
NOTICED_WITHIN = 20


class Director(sharing.Director):
    def slow_machine(self, leader=None, dying=None):
        """Once its reads have gone to its peers, a `peer` may die, so that some must come back. Or
        the machine `itself` may."""
        machine = self.machine(leader)
        asked = self.rng.choice([it for it in self.machines if it is not machine])
        client = Client(self.txns["probe"], self.system.urls, "director", asked.index)
        everybody = len(sum(self.system.clusters, []))
        others = everybody - len(machine.workers)
        # One that was slow or silent before gets its reads back only after a while.
        is_read = wait_until(lambda: self._workers_read(client) == everybody, 60, 0.2)
        self.expect("untested", "a scan's reaching all the workers at first", is_read, True)
        with self.fault("slow machine", machine), self._throttled(machine):
            is_left = wait_until(lambda: self._workers_read(client) == others, NOTICED_WITHIN, 0.2)
            self.expect("slow-still-read", f"a scan's leaving out {machine}", is_left, True)
            self.rest(5, 7)
            self.expect("slow-evicted", "the nodes not serving", self.system.not_serving(), [])
            if dying == "peer":
                peer = self._peer_of(machine.workers[0])
                with self.fault("kill a slow machine's peer", peer, KILLED):
                    self.system.kill(peer)
                    self.rest(4, 6)
                    self.system.start(peer)
            elif dying == "itself":
                with self.fault("power cut of a slow machine", machine, SILENT, dead=[machine]):
                    self.power_cycle(machine, empty=False)
                    self.system.becomes_whole(60)
        client.close()

    @staticmethod
    def _workers_read(client):
        counts = []
        with client.txn("explain", end=None):
            plan = client.sql("EXPLAIN ANALYZE SELECT sum(id) FROM still WHERE other % 3 = 1")
            counts = re.findall(r"from (\d+) workers", str(plan))
        return max(map(int, counts), default=None)

    @contextlib.contextmanager
    def _throttled(self, machine):
        pids, is_over, seen = self.system.pids(*machine.nodes), threading.Event(), []

        def throttle():
            while not is_over.wait(RUNNING):
                self.system.signal(signal.SIGSTOP, pids)
                time.sleep(STOPPED)
                with contextlib.suppress(OSError):
                    seen.append(is_paused(*pids))
                self.system.signal(signal.SIGCONT, pids)

        (thread := threading.Thread(target=throttle)).start()
        try:
            yield
        finally:
            is_over.set()
            thread.join()
        self.expect("untested", f"{machine}'s having been stopped often", sum(seen) > 20, True)
