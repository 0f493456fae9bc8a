"""A workload that compares incremental views with their queries."""

from snapshots import Sales, check_order, readers_of
from workloads import Workload, commit_or_not


class Tallies(Workload):
    """Each sale of a till deletes its oldest row, adds to another and inserts one, and some sales
    update thousands. A till's totals therefore follow from the number in its drawer. They must be
    the same through each view, through a query that the planner gives a view, and from the rows."""

    per_gateway, pause = 2, 0.1
    ROWS, LOADS, SALES_PER_BATCH, BATCH = 120_000, 6, 16, range(60_001, 62_001)
    TOTALS = "count(*) AS lines, sum(id) AS ids, sum(amount) AS amount, max(id) AS top"
    ROLLED_UP = "sum(lines)::int, sum(ids)::bigint, sum(amount)::int, max(top)"
    VIEWS = {"tally_tills": "till", "tally_lots": "till, id % 5"}
    WAYS = {
        "named": "TABLE tally_tills",
        "rolled up": f"SELECT till, {ROLLED_UP} FROM tally_lots GROUP BY till",
        "unnamed": f"SELECT till, {TOTALS} FROM tally GROUP BY till",
        "rows": f"SELECT till, {TOTALS} FROM tally GROUP BY till",
    }

    def setup(self, c):
        tills, rows = f"generate_series(0, {len(c.urls) - 1}) t", self.ROWS // self.LOADS
        c.must("CREATE TABLE tally (till int, id int, amount int, PRIMARY KEY (till, id))")
        c.must("CREATE TABLE tally_drawer (till int PRIMARY KEY, last int)")
        c.must(f"INSERT INTO tally_drawer SELECT t, 0 FROM {tills}")
        for first in range(1, self.ROWS, rows):
            ids = f"generate_series({first}, {first + rows - 1}) i"
            c.must(f"INSERT INTO tally SELECT t, i, 0 FROM {tills}, {ids}")
        for name, keys in self.VIEWS.items():
            query = f"SELECT {keys}, {self.TOTALS} FROM tally GROUP BY {keys}"
            c.must(f"CREATE MATERIALIZED VIEW {name} WITH (incremental) AS {query}")
        with c.txn("explain") as t:
            for way in self.WAYS:
                plan = str(c.sql(f"EXPLAIN {self._query(c, way)}"))
                t.expect("view-unused", "using incremental view" in plan, way != "rows")

    def step(self, c, rng):
        if c.number < len(c.urls):
            self._sell(c, rng)
        else:
            with c.txn("read") as t:
                self._read(c, t, rng.sample(sorted(self.WAYS), 2))

    def _sell(self, c, rng):
        till, add = c.number, "UPDATE tally SET amount = amount + 1 WHERE till = %s AND id"
        with c.txn("sale", commit_or_not(rng, 0.2)) as t:
            ring = "UPDATE tally_drawer SET last = last + 1 WHERE till = %s RETURNING last"
            ((n,),) = c.change(1, ring, till)
            t.facts["sale"] = till, n
            c.change(1, "DELETE FROM tally WHERE till = %s AND id = %s", till, n)
            c.change(1, f"{add} = %s", till, self.ROWS - n)
            c.change(1, "INSERT INTO tally VALUES (%s, %s, 0)", till, self.ROWS + n)
            if n % self.SALES_PER_BATCH == 0:
                batch = f"{add} BETWEEN {self.BATCH[0]} AND {self.BATCH[-1]}"
                c.change(len(self.BATCH), batch, till)
            if rng.random() < 0.3:
                query = self._query(c, rng.choice(sorted(self.WAYS)))
                own = c.sql(f"SELECT * FROM ({query}) totals WHERE till = %s", till)
                t.expect("view-wrong", own, [self._totals(till, n)])

    def _query(self, c, way):
        c.sql(f"SET LOCAL use_incremental_views = {'off' if way == 'rows' else 'always'}")
        return self.WAYS[way]

    def _totals(self, till, n):
        ids = self.ROWS * (self.ROWS + 1) // 2 + self.ROWS * n
        return till, self.ROWS, ids, n + n // self.SALES_PER_BATCH * len(self.BATCH), self.ROWS + n

    def _read(self, c, t, ways):
        drawers = t.facts["snapshot"] = sorted(c.sql("TABLE tally_drawer"))
        for way in ways:
            found = sorted(c.sql(self._query(c, way)))
            t.expect("view-wrong", found, [self._totals(*drawer) for drawer in drawers])

    def read_all(self, c, t):
        self._read(c, t, self.WAYS)

    def check(self, txns, final):
        sales, readers = Sales(txns), readers_of(txns)
        for t in readers:
            if sale := sales.lacked(t.facts["snapshot"], t.t0):
                yield "lost-write" if t is final else "view-wrong", f"{t} does not see {sale}"
            if later := sales.foreseen(t.facts["snapshot"], t.t1):
                yield "view-wrong", f"{t} sees {later}, which had not been committed"
        by_size = sorted(readers, key=lambda t: sum(n for _, n in t.facts["snapshot"]))
        yield from check_order(by_size, "view-wrong")
