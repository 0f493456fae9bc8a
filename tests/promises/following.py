"""A second site that follows incremental backups, while nodes of both sites fail.

The first site is backed up again and again. Before each backup, its number is written to a table.
So each read at the second site knows which backup it shows, and counts as a read of the first site
that was made during that backup."""

import concurrent.futures
import itertools
import shutil
import signal
import threading

import outlasting
from faults import CATCH_UP_LIMIT, Stuck
from machines import OTHER_URL, wait_until
from record import Client, Kept, now
from suite import WORKLOADS

# The number of the second site's gateway, which no fault of the first site excuses.
SECOND = -1
FEWEST_BACKUPS_SEEN = 8


class Director(outlasting.Director):
    def follow(self):
        self.second, self.series = self.system.describe_another(), self.system.root / "series"
        self.backup_times, self.seen, self.reads, self.wants_chain = {}, [0], [], False
        self.is_over, self.reading = threading.Event(), threading.Lock()
        self.marker = Client(Kept(), self.system.urls, "marker", 0)
        self.marker.must("CREATE TABLE last_backup AS SELECT 0 AS number")
        self._back_up_next()
        self._at_second("up", "--detach", "--no-restart")
        self._at_second("restore", "--from", self.series, "--follow")
        self.expect("follower-written", "the error of a write", self._write_at_second(), "25006")
        pool = concurrent.futures.ThreadPoolExecutor()
        self.loops = [pool.submit(self._repeat, it) for it in (self._back_up_next, self._read_next)]

    def while_following(self, method, *arguments):
        """After the fault, the second site must show a backup that began after it."""
        getattr(self, method)(*arguments)
        later = len(self.backup_times) + 2
        has_it = wait_until(lambda: self.seen[-1] >= later, CATCH_UP_LIMIT)
        problem = self.system.report(self.second).get("following_problem")
        self.expect(
            "follower-stops", f"its going on after {method}", [has_it, problem], [True, None]
        )
        if not has_it:
            self._end_following()
            raise Stuck

    def begin_a_chain(self):
        self.wants_chain = True

    def strike_follower(self, victim):
        """Just after a backup has ended, and so while it is applied. Reads go on without a worker.
        Otherwise they wait, so that none of their errors needs an excuse."""
        nodes = self.system.status(self.second)
        if victim != "everything":
            nodes = [self.rng.choice([node for node in nodes if node["role"] == victim])]
        names, made = [node["name"] for node in nodes], len(self.backup_times)
        with threading.Lock() if victim == "worker" else self.reading:
            wait_until(lambda: len(self.backup_times) > made, CATCH_UP_LIMIT, 0.01)
            self.rest(0, 1)
            self.note(act="kill at the second site", nodes=names, at=now())
            self.system.signal(signal.SIGKILL, [node["pid"] for node in nodes])
            self.rest(2, 4)
            down = set(self.system.not_serving(self.second))
            self.expect("untested", "the killed nodes that serve", sorted(set(names) - down), [])
            for name in names:
                self.system.command("start", name, directory=self.second)
            is_whole = wait_until(lambda: not self.system.not_serving(self.second), CATCH_UP_LIMIT)
            self.expect("never-catches-up", "the second site's being whole", is_whole, True)

    def promote(self):
        self.is_over.set()
        for loop in self.loops:
            loop.result()
        self.expect("follower-written", "the error of a write", self._write_at_second(), "25006")
        self._back_up_next()
        self._at_second("promote", anomaly="not-promoted")
        self._read_next()
        self.expect("not-promoted", "the backup shown", self.seen[-1], len(self.backup_times))
        self.expect("not-promoted", "the error of a write", self._write_at_second(), None)
        is_varied = len(set(self.seen)) > FEWEST_BACKUPS_SEEN
        self.expect("untested", "the second site's having shown many backups", is_varied, True)
        self._at_second("check", anomaly="copies-differ")
        self._end_following()

    def _end_following(self):
        self.is_over.set()
        for loop in self.loops:
            loop.result()
        self.note(act="follow", backups=self.backup_times, at=now())
        for t in self.reads:
            t.facts["between"] = self.backup_times[t.facts["backup"]]
        self.system.command("down", directory=self.second)
        for log in self.second.glob("logs/*.log"):
            shutil.copy(log, self.system.out / "logs" / f"second-{log.name}")

    def _repeat(self, act):
        while not self.is_over.wait(0.3):
            act()

    def _at_second(self, verb, *arguments, anomaly="command-failed"):
        status, output = self.system.command(verb, *arguments, directory=self.second)
        self.expect(anomaly, f"the status of `{verb}` ({output[-300:]})", status, 0)

    def _write_at_second(self):
        client = Client(Kept(), [OTHER_URL], "second", SECOND)
        with client.txn("write", end=None) as t:
            client.sql("UPDATE last_backup SET number = number")
        client.close()
        return t.error

    def _back_up_next(self):
        number = len(self.backup_times) + 1
        for gateway in itertools.cycle(range(len(self.machines))):
            with (client := self.marker.at(gateway)).txn("mark", end=None) as t:
                client.sql("UPDATE last_backup SET number = greatest(number, %s)", number)
            if t.outcome == "ok":
                break
        options, self.wants_chain, began = ["--new-chain"] * self.wants_chain, False, now()
        self.run("backup", "--to", self.series, "--incremental", *options, anomaly="backup-failed")
        self.backup_times[number] = began, now()

    def _read_next(self):
        for name in self.workloads:
            client = Client(self.txns[name], [OTHER_URL], "second", SECOND)
            with self.reading, client.txn("followed") as t:
                ((number,),) = client.sql("TABLE last_backup")
                t.facts["backup"] = number
                t.expect("follower-goes-back", max(number, self.seen[-1]), number)
                self.reads.append(t)
                self.seen.append(number)
                WORKLOADS[name]().read_all(client, t)
            client.close()
