"""A workload that leaves no processor idle."""

from workloads import Workload


class Crowd(Workload):
    """Analysts send one query after another without a pause, far more of them than there are cores.
    The table never changes, so every answer is known. Each query has a new bound, so that no cache
    can answer it."""

    per_gateway, pause, ROWS, GROUPS = 10, 0, 200_000, 1000
    QUERIES = {
        "scan": "SELECT count(*), sum(other) FROM crowded WHERE other < %s",
        "join": "SELECT count(*), sum(b.id) FROM crowded a JOIN crowded b ON a.other = b.id "
        "WHERE a.other < %s",
        "groups": "SELECT sum(lines), sum(total) FROM (SELECT count(DISTINCT other) AS lines, "
        "sum(other) AS total FROM crowded WHERE other < %s GROUP BY grp) sums",
    }

    def setup(self, c):
        c.must("CREATE TABLE crowded (id int PRIMARY KEY, other int, grp int)")
        c.must(
            f"INSERT INTO crowded SELECT i, i * 7 % {self.ROWS}, i % {self.GROUPS} "
            f"FROM generate_series(0, {self.ROWS - 1}) i"
        )

    def step(self, c, rng):
        kind, n = rng.choice(sorted(self.QUERIES)), rng.randrange(self.ROWS // 2, self.ROWS)
        with c.txn(kind, end=None) as t:
            t.expect("wrong-sum", c.sql(self.QUERIES[kind], n), [(n, n * (n - 1) // 2)])

    def read_all(self, c, t):
        t.expect("missing-or-extra-rows", c.sql("SELECT count(*) FROM crowded"), [(self.ROWS,)])

    def check(self, txns, final):
        return ()
