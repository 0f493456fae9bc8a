"""A workload of reports by a product's category, while sales and categories both change."""

import collections
import itertools
import random

from snapshots import Sales, check_order, readers_of
from workloads import Workload, commit_or_not, meets_a_fault

ROWS, DAYS, PRODUCTS, LISTED, CATEGORIES = 720_000, 3, 47, 40, 4
LABELLER = 0  # The till whose number counts the changes to the products.


def line(number):
    """The day, the product and the amount of a row. Some products are in no category."""
    return number * DAYS // ROWS % DAYS, number * 7 % PRODUCTS, number % 11


def line_in_sql(number):
    return f"{number} * {DAYS} / {ROWS} % {DAYS}, {number} * 7 % {PRODUCTS}, {number} % 11"


def sale(till, n):
    """The numbers of the row that it deletes, and of those that it inserts."""
    first = ROWS * till + n * 100
    return (n * 16 + till) * 7919 % ROWS, range(first, first + (100 if n % 8 == 0 else 1))


def relabelling(n):
    """What the nth change does, to which product, and by how much it shifts a category."""
    rng = random.Random(n)
    way = rng.choice(("move", "move", "remove", "rename", "price", "add")) if n > 1 else "move"
    product = rng.randrange(LISTED, PRODUCTS) if way == "add" else rng.randrange(LISTED)
    return way, product, rng.randrange(1, CATEGORIES)


class Model:
    """The right answers, from a snapshot's number for each till."""

    def __init__(self):
        self.lines, self.amounts = collections.Counter(), collections.Counter()
        self.applied = collections.Counter()
        for number in range(ROWS):
            self._count(number, 1)

    def _count(self, number, sign):
        day, product, amount = line(number)
        self.lines[day, product] += sign
        self.amounts[day, product] += sign * amount

    def _move_to(self, till, last):
        earlier, later = sorted((self.applied[till], last))
        sign, self.applied[till] = 1 if last == later else -1, last
        for n in range(earlier + 1, later + 1):
            deleted, inserted = sale(till, n)
            self._count(deleted, -sign)
            for number in inserted:
                self._count(number, sign)

    @staticmethod
    def categories(changes):
        found = {product: product % CATEGORIES for product in range(LISTED)}
        for n in range(1, changes + 1):
            way, product, shift = relabelling(n)
            if way in ("move", "add"):
                found[product] = (found.get(product, 0) + shift) % CATEGORIES
            elif way == "remove":
                found.pop(product, None)
            elif way == "rename":
                found = {product: (it + 1) % CATEGORIES for product, it in found.items()}
        return found

    def answer(self, snapshot, report, since):
        tills = dict(snapshot)
        categories = self.categories(tills.pop(LABELLER))
        for till, last in tills.items():
            self._move_to(till, last)
        totals, values = collections.Counter(), self.amounts if report == "amounts" else self.lines
        for (day, product), value in values.items():
            if day >= since and product in categories:
                totals[categories[product]] += value
        return sorted(map(list, totals.items()))


class Labels(Workload):
    """One client moves, removes, adds and renames products' categories, and the other tills sell.
    An incremental view serves the reports of lines, and an automatic rollup those of amounts. Each
    answer must be the model's for the drawers in its snapshot, its own changes included."""

    per_gateway, pause, LOADS = 2, 0.15, 6
    JOIN = "labelled JOIN label USING (product)"
    REPORTS = {
        "named": "SELECT category, sum(lines)::bigint FROM label_lines WHERE day >= %s GROUP BY 1",
        "lines": f"SELECT category, count(*) FROM {JOIN} WHERE day >= %s GROUP BY 1",
        "amounts": f"SELECT category, sum(amount) FROM {JOIN} WHERE day >= %s GROUP BY 1",
    }
    PLANS = {"named": "using incremental view", "lines": "using incremental view"}
    PLANS |= {"amounts": "using rollup"}

    def setup(self, c):
        c.must(
            "CREATE TABLE labelled (id int PRIMARY KEY, day int, product int, amount int) "
            "ORDER BY (day)"
        )
        c.must("CREATE TABLE label (product int PRIMARY KEY, category int, price int)")
        c.must("CREATE TABLE label_drawer (till int PRIMARY KEY, last int)")
        c.must(f"INSERT INTO label_drawer SELECT i, 0 FROM generate_series(0, {len(c.urls) - 1}) i")
        products = f"generate_series(0, {LISTED - 1}) i"
        c.must(f"INSERT INTO label SELECT i, i % {CATEGORIES}, 0 FROM {products}")
        for first in range(0, ROWS, step := ROWS // self.LOADS):
            c.must(self._insert(range(first, first + step)))
        c.must(
            "CREATE MATERIALIZED VIEW label_lines WITH (incremental) AS "
            f"SELECT day, category, count(*) AS lines FROM {self.JOIN} GROUP BY 1, 2"
        )

    @staticmethod
    def _insert(numbers):
        series = f"generate_series({numbers[0]}, {numbers[-1]}) i"
        return f"INSERT INTO labelled SELECT i, {line_in_sql('i')} FROM {series}"

    def step(self, c, rng):
        if c.number == LABELLER:
            if rng.random() < 0.15:
                self._write(c, rng, self._relabel)
        elif c.number < len(c.urls):
            self._write(c, rng, self._sell)
        elif rng.random() < 0.1:
            self._look_at_the_rollups(c)
        else:
            with c.txn("read") as t:
                t.facts["snapshot"] = self._ask(c, t, rng.sample(sorted(self.REPORTS), 2), rng)

    def _write(self, c, rng, change):
        with c.txn("sale", commit_or_not(rng, 0.2)) as t:
            ring = "UPDATE label_drawer SET last = last + 1 WHERE till = %s RETURNING last"
            ((n,),) = c.change(1, ring, c.number)
            t.facts["sale"] = c.number, n
            change(c, n)
            # A writer that has read the others' rows may conflict, so it does not commit.
            if c.end == "ROLLBACK" and (c.number == LABELLER or rng.random() < 0.2):
                t.allowed = ["40001", "40P01"]
                self._ask(c, t, [rng.choice(sorted(self.REPORTS))], rng)

    def _sell(self, c, n):
        deleted, inserted = sale(c.number, n)
        c.change(1, "DELETE FROM labelled WHERE id = %s", deleted)
        rows = ", ".join(str((number, *line(number))) for number in inserted)
        c.change(len(inserted), f"INSERT INTO labelled VALUES {rows}")

    def _relabel(self, c, n):
        way, product, shift = relabelling(n)
        put = (
            f"INSERT INTO label VALUES ({product}, {shift}, 0) ON CONFLICT (product) "
            f"DO UPDATE SET category = (label.category + {shift}) % {CATEGORIES}"
        )
        others = {
            "remove": f"DELETE FROM label WHERE product = {product}",
            "rename": f"UPDATE label SET category = (category + 1) % {CATEGORIES}",
            "price": f"UPDATE label SET price = price + 1 WHERE product >= {product}",
        }
        c.sql(others.get(way, put))

    def _ask(self, c, t, reports, rng):
        snapshot = sorted(c.sql("TABLE label_drawer"))
        for report in reports:
            rows = sorted(c.sql(self.REPORTS[report], since := rng.randrange(DAYS)))
            t.facts.setdefault("answers", []).append([snapshot, report, since, rows])
        return snapshot

    def _look_at_the_rollups(self, c):
        with c.txn("rollups") as t:
            t.facts["planned"] = [
                report
                for report, words in self.PLANS.items()
                if words in str(c.sql("EXPLAIN " + self.REPORTS[report] % 0))
            ]
            t.facts["uses"] = c.sql(
                "SELECT is_automatic, sum(uses)::bigint FROM understudy.rollups "
                "WHERE table_name = 'labelled' AND bytes > 0 GROUP BY 1"
            )

    def read_all(self, c, t):
        t.facts["snapshot"] = self._ask(c, t, self.REPORTS, random.Random(0))

    def check(self, txns, final):
        sales, readers, model = Sales(txns), readers_of(txns), Model()
        for t in readers:
            if lacked := sales.lacked(t.facts["snapshot"], t.t0):
                yield "lost-write" if t is final else "realtime", f"{t} does not see {lacked}"
            if later := sales.foreseen(t.facts["snapshot"], t.t1):
                yield "G1a", f"{t} sees {later}, which had not been committed"
        by_size = sorted(readers, key=lambda t: sum(n for _, n in t.facts["snapshot"]))
        yield from check_order(by_size, "incompatible-order")
        for t in txns:
            for snapshot, report, since, rows in t.facts.get("answers", ()):
                if rows != (right := model.answer(snapshot, report, since)):
                    yield "view-wrong", f"{t} got {rows} for {report} at {snapshot}, not {right}"

    def untested(self, txns, faults):
        changes = [t for t in Sales(txns).tills[LABELLER] if t.outcome == "ok"]
        moves = [t for t in changes if relabelling(t.facts["sale"][1])[0] == "move"]
        if faults and not any(meets_a_fault(t, faults) for t in moves):
            yield "product that was moved during a fault"
        since = max([t.t1 for t in moves[:1]] + [fault["began"] for fault in faults[:1]], default=0)
        looks = sorted((t for t in txns if "uses" in t.facts and t.t0 > since), key=lambda t: t.t0)
        for report in set(self.PLANS).difference(*(t.facts["planned"] for t in looks)):
            yield f"plan with a rollup for the report {report}"
        for is_automatic in False, True:
            uses = [n for t in looks for kind, n in t.facts["uses"] if kind == is_automatic]
            if not any(earlier < later for earlier, later in itertools.pairwise(uses)):
                kind = "an automatic rollup" if is_automatic else "the view's rollup"
                yield f"use of {kind} after a move and a fault"
