"""A workload whose table is larger than the workers' memory."""

import hashlib

from workloads import Workload, check_rising, commit_or_not, fresh


class Hoard(Workload):
    """The notes are digests, which hardly compress, and which any reader can work out. Scans push
    each other out of the cache, and the groups and the join outgrow a query's memory. Meanwhile
    amounts move between neighbours, so every range of whole pairs sums to nothing."""

    per_gateway, pause = 1, 0.1
    ROWS, ROWS_IN_A_LOAD, PAIRS, SALTS = 4_000_000, 250_000, 100, ("", "a", "b", "c")
    QUERIES = {
        "scan": "SELECT count(*), sum(id), sum(amount) FROM hoard WHERE id < %s "
        "AND left(note, 32) = md5(id::text)",
        "groups": "SELECT count(*), sum(id), sum(amount) FROM (SELECT min(id) AS id, sum(amount) "
        "AS amount FROM hoard WHERE id < %s GROUP BY note) notes",
        "join": "SELECT count(*), sum(a.id), sum(b.amount) FROM hoard a JOIN hoard b "
        "USING (note) WHERE a.id < %s AND b.id < %s",
    }

    def setup(self, c):
        c.must("CREATE TABLE hoard (id int PRIMARY KEY, amount bigint, note text)")
        note = " || ".join(f"md5(i::text || '{salt}')" for salt in self.SALTS)
        for first in range(0, self.ROWS, self.ROWS_IN_A_LOAD):
            ids = f"generate_series({first}, {first + self.ROWS_IN_A_LOAD - 1})"
            c.must(f"INSERT INTO hoard SELECT i, 0, {note} FROM {ids} i")

    def step(self, c, rng):
        """Two clients are analysts. Each of the others writes pairs of its own."""
        if c.number < 2:
            kind = rng.choice(sorted(self.QUERIES))
            most = self.ROWS if kind == "scan" else self.ROWS * 2 // 5
            with c.txn(kind, end=None) as t:
                self._ask(c, t, kind, rng.randrange(most // 2, most, 2))
        elif rng.random() < 0.5:
            k = rng.randrange(self.ROWS)
            note = "".join(hashlib.md5(f"{k}{salt}".encode()).hexdigest() for salt in self.SALTS)
            with c.txn("lookup", end=None) as t:
                t.expect("garbage", c.sql("SELECT note FROM hoard WHERE id = %s", k), [(note,)])
        else:
            k = rng.randrange(c.number, self.PAIRS, len(c.urls)) * (self.ROWS // self.PAIRS)
            with c.txn("move", commit_or_not(rng)) as t:
                t.facts["wrote"] = [(k, amount := fresh())]
                c.change(1, "UPDATE hoard SET amount = %s WHERE id = %s", amount, k)
                c.change(1, "UPDATE hoard SET amount = %s WHERE id = %s", -amount, k + 1)

    def _ask(self, c, t, kind, n):
        answer = c.sql(query := self.QUERIES[kind], *[n] * query.count("%s"))
        t.expect("wrong-sum", answer, [(n, n * (n - 1) // 2, 0)])

    def read_all(self, c, t):
        self._ask(c, t, "scan", self.ROWS)
        firsts = f"SELECT id, amount FROM hoard WHERE id % {self.ROWS // self.PAIRS} = 0"
        t.facts["saw"] = c.sql(firsts)

    check = staticmethod(check_rising)
