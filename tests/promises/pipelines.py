"""A workload of writers that send a whole transaction before they read any answer."""

import time

import wire
from workloads import CONFLICTS, Workload, check_set, fresh, meets_a_fault


class Pipelines(Workload):
    """A basket is a header, some lines, and additions to the stock that all tills share. Some also
    have a note with a foreign key, or an update that finds no row. Some have a statement that must
    fail, and then the statements before it must have their own answers, and no effect."""

    per_gateway, pause, SKUS = 3, 0.06, 200
    HEADER = "INSERT INTO piped_basket VALUES ($1, $2, $3)"
    LINE = "INSERT INTO piped_line VALUES ($1, $2, $3, $4)"
    ADD = "UPDATE piped_stock SET sold = sold + $1 WHERE sku = $2"
    NOTE = "INSERT INTO piped_note (basket) VALUES ($1)"
    MISTAKES = "23505", "23514", "23503"

    def setup(self, c):
        c.must("CREATE TABLE piped_basket (id int PRIMARY KEY, lines int, units int)")
        c.must(
            "CREATE TABLE piped_line (basket int, line int, sku int, units int CHECK (units > 0), "
            "PRIMARY KEY (basket, line))"
        )
        c.must("CREATE TABLE piped_stock (sku int PRIMARY KEY, sold bigint)")
        c.must(
            "CREATE TABLE piped_note (id serial PRIMARY KEY, "
            "basket int UNIQUE REFERENCES piped_basket)"
        )
        c.must(f"INSERT INTO piped_stock SELECT i, 0 FROM generate_series(0, {self.SKUS - 1}) i")

    def step(self, c, rng):
        if c.number >= len(c.urls):
            return self._sell(c, rng)
        time.sleep(rng.uniform(0, 2))
        with c.txn("read") as t:
            self.read_all(c, t)

    def _basket(self, basket, rng):
        """Each statement, with its parameters and its answer."""
        skus = sorted({int(self.SKUS * rng.random() ** 3) for _ in range(rng.randint(1, 8))})
        units = [rng.randint(1, 5) for _ in skus]
        steps = [(self.HEADER, (basket, len(skus), sum(units)), ["INSERT 0 1"])]
        returns = rng.random() < 0.2
        for line, (sku, sold) in enumerate(zip(skus, units, strict=True)):
            text, answer = self.LINE + " RETURNING sku" * returns, ["INSERT 0 1", *[sku] * returns]
            steps.append((text, (basket, line, sku, sold), answer))
        additions = [(self.ADD, it, ["UPDATE 1"]) for it in zip(units, skus, strict=True)]
        if rng.random() < 0.2:
            additions.insert(rng.randint(0, len(skus)), (self.ADD, (1, self.SKUS), ["UPDATE 0"]))
        return steps + additions + [(self.NOTE, (basket,), ["INSERT 0 1"])] * (rng.random() < 0.15)

    def _mistake(self, code, basket):
        return {
            "23505": (self.HEADER, (basket, 0, 0), [code]),
            "23514": (self.LINE, (basket, -1, 0, 0), [code]),
            "23503": (self.NOTE, (-basket,), [code]),
        }[code]

    def _sell(self, c, rng):
        way, steps = rng.choice(wire.WAYS), self._basket(basket := fresh(), rng)
        mistakes = rng.sample(self.MISTAKES, rng.choice((0, 0, 0, 0, 0, 0, 1, 2)))
        for code in mistakes:
            steps.insert(rng.randint(1, len(steps)), self._mistake(code, basket))
        if way == "syncs" or rng.random() < 0.7:
            steps = [("BEGIN", (), ["BEGIN"]), *steps, ("COMMIT", (), ["COMMIT"])]
        answers, right = [], [answer for *_, answer in steps]
        if mistakes:
            right = right[: min(right.index([code]) for code in mistakes) + 1]
        with c.txn(way, None, CONFLICTS + mistakes) as t:
            t.facts |= {"added": [basket], "answers": answers, "right": right}
            c.send_ahead(way, [step[:2] for step in steps], answers)

    def read_all(self, c, t):
        headers = c.sql("SELECT id, lines, units FROM piped_basket")
        lines = c.sql("SELECT basket, count(*), sum(units) FROM piped_line GROUP BY basket")
        t.facts["saw"] = [basket for basket, *_ in headers]
        t.expect("partial-commit", sorted(set(headers) ^ set(lines))[:9], [])
        stock = c.sql("SELECT sku, sold FROM piped_stock WHERE sold <> 0")
        sold = c.sql("SELECT sku, sum(units) FROM piped_line GROUP BY sku")
        t.expect("wrong-sum", sorted(set(stock) ^ set(sold))[:9], [])
        noted = {basket for (basket,) in c.sql("SELECT basket FROM piped_note")}
        t.expect("partial-commit", sorted(noted - set(t.facts["saw"])), [])

    def check(self, txns, final):
        yield from check_set(txns, final)
        for t in (t for t in txns if "right" in t.facts):
            got, right = t.facts["answers"], t.facts["right"]
            if t.error in self.MISTAKES:
                got = [*got, [t.error]]
            elif t.error:
                right = right[: len(got)]
            if got != right:
                yield "wrong-pipeline", f"{t} got {got}, and not {right}"

    def untested(self, txns, faults):
        for way in wire.WAYS:
            sent = [t for t in txns if t.kind == way]
            if faults and not any(t.outcome == "ok" and meets_a_fault(t, faults) for t in sent):
                yield f"commit by {way} during a fault"
        if not any(t.error in self.MISTAKES for t in txns):
            yield "statement that had to fail"
