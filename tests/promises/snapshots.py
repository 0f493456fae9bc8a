"""Workloads that read a feed at another time than now: AS OF, and through summaries."""

import collections
import itertools
import math
import time

from record import now
from workloads import Workload, as_of, commit_or_not


class Feed:
    """Each till numbers its sales, and keeps the last number in its drawer. So a snapshot is one
    number for each till, and it says which commits the snapshot has."""

    def __init__(self, name):
        self.sales, self.drawers = f"{name}_sale", f"{name}_drawer"

    def setup(self, c, tills):
        c.must(f"CREATE TABLE {self.sales} (till int, n int, PRIMARY KEY (till, n))")
        c.must(f"CREATE TABLE {self.drawers} (till int PRIMARY KEY, last int)")
        c.must(f"INSERT INTO {self.drawers} VALUES " + ", ".join(f"({k}, 0)" for k in tills))

    def sell(self, c, rng):
        with c.txn("sale", commit_or_not(rng)) as t:
            ring = f"UPDATE {self.drawers} SET last = last + 1 WHERE till = %s RETURNING last"
            ((n,),) = c.change(1, ring, c.number)
            t.facts["sale"] = c.number, n
            c.change(1, f"INSERT INTO {self.sales} VALUES (%s, %s)", c.number, n)

    def query(self, at=""):
        return (
            f"SELECT till, last, count(n) AS sales, coalesce(max(n), 0) AS top FROM {self.drawers} "
            f"{at} LEFT JOIN {self.sales} {at} USING (till) GROUP BY till, last"
        )


def note_snapshot(t, rows, anomaly):
    t.expect(anomaly, [row for row in rows if len(set(row[1:])) > 1], [])
    t.facts["snapshot"] = sorted(row[:2] for row in rows)


class Sales:
    """What the record says of a feed."""

    def __init__(self, txns):
        self.tills = collections.defaultdict(list)
        for t in txns:
            if "sale" in t.facts and t.outcome != "fail":
                self.tills[t.facts["sale"][0]].append(t)

    def lacked(self, snapshot, since):
        """The first sale that was acknowledged before that time, and that the snapshot lacks."""
        last = dict(snapshot)
        lacked = (
            t
            for till, sales in self.tills.items()
            for t in sales
            if t.outcome == "ok" and t.t1 < since and t.facts["sale"][1] > last.get(till, 0)
        )
        return min(lacked, key=lambda t: t.t1, default=None)

    def foreseen(self, snapshot, until):
        """The snapshot's sales that nobody had asked to commit by that time."""
        return [
            (till, n)
            for till, n in snapshot
            if n
            and not any(t.facts["sale"][1] == n and t.t_commit <= until for t in self.tills[till])
        ]


def check_order(readers, anomaly):
    """Each reader must see all that the one before it does."""
    for one, other in itertools.pairwise(readers):
        later = dict(other.facts["snapshot"])
        if any(n > later.get(till, -1) for till, n in one.facts["snapshot"]):
            yield anomaly, f"{one} saw {one.facts['snapshot']}, and {other} saw {later}"


def readers_of(txns):
    return [t for t in txns if "snapshot" in t.facts]


class Past(Workload):
    """Times are asked about as they pass, or just before, and then again and again at every
    gateway. Each must always give the same rows, which are exactly the commits before it."""

    per_gateway, pause, feed = 2, 0.1, Feed("past")

    def setup(self, c):
        self.feed.setup(c, range(len(c.urls)))
        self.times = [now()]

    def step(self, c, rng):
        if c.number < len(c.urls):
            self.feed.sell(c, rng)
            if rng.random() < 0.05:
                self._ask(c, now())
        elif rng.random() < 0.2:
            self.times.append(at := now() + rng.choice((0, 0, -0.01, 0.05, 1)) * rng.random())
            self._ask(c, max(at, self.times[0]))
        else:
            self._ask(c, max(rng.choice(self.times[-rng.choice((3, 30, 3000)) :]), self.times[0]))

    def _ask(self, c, at):
        with c.txn("as of", end=None) as t:
            t.facts["as of"] = math.ceil(at * 1e6) / 1e6
            note_snapshot(t, c.sql(self.feed.query(as_of(t))), "as-of-torn")

    def read_all(self, c, t):
        note_snapshot(t, c.sql(self.feed.query()), "partial-commit")

    def check(self, txns, final):
        sales, first = Sales(txns), {}
        if final and (sale := sales.lacked(final.facts["snapshot"], final.t0)):
            yield "lost-write", f"{final} does not see {sale}"
        for t in (t for t in readers_of(txns) if "as of" in t.facts):
            at, snapshot = t.facts["as of"], t.facts["snapshot"]
            if snapshot != (before := first.setdefault(at, t)).facts["snapshot"]:
                yield "as-of-moved", f"{t} saw {snapshot}, and {before} {before.facts['snapshot']}"
            if sale := sales.lacked(snapshot, at):
                yield "as-of-inexact", f"{t} lacks {sale}, acknowledged {at - sale.t1:.6f} s before"
            if later := sales.foreseen(snapshot, at):
                yield "as-of-inexact", f"{t} sees {later}, which were not committed by {at}"
        yield from check_order([first[at] for at in sorted(first)], "as-of-moved")


class Summaries(Workload):
    """Two materialized views and a job's table are rebuilt again and again beside a feed and
    readers. Nobody may get a conflict. What a reader finds must be the query's rows at a snapshot
    from the time of the latest rebuild."""

    per_gateway, pause, feed = 2, 0.1, Feed("summed")
    OWNERS = {"admins_view": "understudy", "jobs_view": "refresher", "jobs_table": "rebuilder"}

    def setup(self, c):
        self.feed.setup(c, range(len(c.urls)))
        for name, owner in self.OWNERS.items():
            kind = "TABLE" if name == "jobs_table" else "MATERIALIZED VIEW"
            c.must(f"CREATE {kind} {name} AS {self.feed.query()}")
            if owner != c.user:
                c.create_user(owner)
                c.must(f"GRANT SELECT ON {self.feed.sales}, {self.feed.drawers} TO {owner}")
                c.must(f"ALTER {kind} {name} OWNER TO {owner}")
        c.must("ALTER ROLE rebuilder SET sources_as_of_start = on")

    def step(self, c, rng):
        role, name = c.number - len(c.urls), rng.choice(sorted(self.OWNERS))
        if role < 0:
            self.feed.sell(c, rng)
        elif role == 0 or role == 1 and name != "jobs_table":
            self._rebuild(c.at(rng.randrange(len(c.urls)), self.OWNERS[name]), name, rng)
        else:
            with c.txn("read", end=None) as t:
                self._read(c, t, rng.choice((name, name, None)))

    def _rebuild(self, c, name, rng):
        is_alone = name != "jobs_table" and rng.random() < 0.5
        with c.txn("rebuild", None if is_alone else commit_or_not(rng, 0.2)) as t:
            t.facts["rebuilt"] = name
            if name == "jobs_table":
                c.sql(f"DELETE FROM {name}")
                c.sql(f"INSERT INTO {name} {self.feed.query()}")
            else:
                c.sql(f"REFRESH MATERIALIZED VIEW {name}")
            time.sleep(0 if is_alone else rng.uniform(0, 0.3))

    def _read(self, c, t, name):
        rows = c.sql(f"TABLE {name}" if name else self.feed.query())
        t.expect("summary-wrong", sorted(row[0] for row in rows), list(range(len(c.urls))))
        t.facts["summary"] = name
        note_snapshot(t, rows, "summary-wrong" if name else "partial-commit")

    def read_all(self, c, t):
        note_snapshot(t, c.sql(self.feed.query()), "partial-commit")

    def check(self, txns, final):
        sales, readers = Sales(txns), readers_of(txns)
        if final and (sale := sales.lacked(final.facts["snapshot"], final.t0)):
            yield "lost-write", f"{final} does not see {sale}"
        by_size = sorted(readers, key=lambda t: sum(n for _, n in t.facts["snapshot"]))
        yield from check_order(by_size, "summary-wrong")
        for name in self.OWNERS:
            rebuilds = [t for t in txns if t.facts.get("rebuilt") == name and t.outcome != "fail"]
            for t in (t for t in readers if t.facts.get("summary") == name):
                snapshot = t.facts["snapshot"]
                if not any(
                    not sales.lacked(snapshot, began) and not sales.foreseen(snapshot, ended)
                    for began, ended in self._possibly_latest(rebuilds, t)
                ):
                    yield "summary-wrong", f"{t} saw {snapshot} in {name}, as no rebuild left it"

    @staticmethod
    def _possibly_latest(rebuilds, reader):
        """When those rebuilds ran that may have been the last before the read. The first rows
        count as one from before all sales, and one that is in doubt may commit at any time."""
        done = [t for t in rebuilds if t.outcome == "ok" and t.t1 < reader.t0]
        last_began = max((t.t0 for t in done), default=0)
        return [(0, 0)] * (not done) + [
            (t.t0, t.t1)
            for t in rebuilds
            if t.t_commit < reader.t1 and (t.t1 > last_began or t.outcome == "unknown")
        ]
