"""What the clients do, and how each workload's part of the record is checked.

A workload has `setup`, `step`, `read_all` and `check`. An answer that can be judged by itself is
recorded with `t.expect`. One that depends on other transactions goes in `t.ops` or `t.facts`, for
`check`, which sees only the record and yields (anomaly, detail). A read counts even if its
transaction later fails."""

import bisect
import collections
import datetime
import decimal
import itertools
import random
import threading
import time

import elle
from record import now

CONFLICTS = ["40001", "40P01"]
fresh = itertools.count(1).__next__


def places(values):
    return ", ".join(["%s"] * len(values))


def commit_or_not(rng, chance=0.1):
    return "ROLLBACK" if rng.random() < chance else "COMMIT"


def as_of(t):
    at = t.facts.get("as of")
    return (
        f"FOR SYSTEM_TIME AS OF '{datetime.datetime.fromtimestamp(at, datetime.timezone.utc)}'"
        if at
        else ""
    )


def meets_a_fault(t, faults):
    return any(fault["began"] < t.t1 and t.t0 < fault["relieved"] for fault in faults)


def check_lists(txns, final):
    for t in txns:
        t.ops = [
            (op, key, tuple(x.split()) if op == "r" and type(x) is str else x)
            for op, key, x in t.ops
        ]
    return elle.check(txns, final)


def check_set(txns, final):
    """For members that are each added once and removed at most once: facts `added`, `removed` and
    `saw`."""
    added, removers = {}, collections.defaultdict(list)
    for t in txns:
        added.update(dict.fromkeys(t.facts.get("added", ()), t))
        for member in t.facts.get("removed", ()) if t.outcome != "fail" else ():
            removers[member].append(t)
    acknowledged = [(member, adder) for member, adder in added.items() if adder.outcome == "ok"]
    for t in (t for t in txns if "saw" in t.facts):
        saw = set(t.facts["saw"])
        if len(saw) < len(t.facts["saw"]):
            yield "duplicate", f"{t} saw a member twice"
        for member in saw:
            adder = added.get(member)
            if not adder or adder.outcome == "fail" or adder.t_commit > t.t1:
                yield "G1a", f"{t} saw {member}, from {adder}"
            if any(r.outcome == "ok" and r.t1 < t.t0 for r in removers.get(member, ())):
                yield (
                    "lost-write" if t is final else "realtime",
                    f"{t} saw {member}, which had been removed",
                )
        for member, adder in acknowledged:
            if (
                member not in saw
                and adder.t1 < t.t0
                and not any(r.t_commit < t.t1 for r in removers.get(member, ()))
            ):
                yield (
                    "lost-write" if t is final else "realtime",
                    f"{t} did not see {member}, from {adder}",
                )


def check_rising(txns, final):
    """For values that start at 0 and only rise: facts `wrote` and `saw`, each a list of [key,
    value]."""
    writers, acknowledged = collections.defaultdict(list), collections.defaultdict(list)
    for t in txns:
        for key, value in t.facts.get("wrote", ()):
            writers[key, value].append(t)
            if t.outcome == "ok":
                acknowledged[key].append((t.t1, value))
    floors = {
        key: (
            [at for at, _ in sorted(pairs)],
            list(itertools.accumulate((v for _, v in sorted(pairs)), max)),
        )
        for key, pairs in acknowledged.items()
    }
    for t in txns:
        for key, value in t.facts.get("saw", ()):
            times, highest = floors.get(key, ((), ()))
            if (before := bisect.bisect_left(times, t.t0)) and value < highest[before - 1]:
                yield (
                    "lost-write" if t is final else "realtime",
                    f"{t} saw {value} in {key}, after {highest[before - 1]}",
                )
            elif value and not any(
                w.outcome != "fail" and w.t_commit < t.t1 for w in writers[key, value]
            ):
                yield "G1a", f"{t} saw {value} in {key}, which nobody had committed"


class Workload:
    per_gateway, pause = (
        1,
        0.1,
    )  # Clients at each gateway, and the mean seconds between their steps.

    def __init__(self, files=None, seed=""):
        """Only some runs have slow readers, which hold back the clean-up. Only some have hot rows
        that are so wide that they are flushed and compacted, and the logs are trimmed, within a
        minute."""
        rng = random.Random(seed)
        self.files, self.slow_readers, self.pad = files, rng.random() < 0.5, rng.choice((0, 40_000))

    def untested(self, txns, faults):
        """Yields what the record should have and lacks, so that passing it would prove nothing."""
        return ()


class Probe(Workload):
    """One-row reads and writes that nobody contends for, so that their waits and errors are the
    system's own. Each notes the two workers that hold its row."""

    per_gateway, pause, ROWS, KEYS = 3, 0.08, 288, 18

    def setup(self, c):
        c.must("CREATE TABLE probe (k int PRIMARY KEY, n bigint)")
        c.must(f"INSERT INTO probe SELECT k, 0 FROM generate_series(0, {self.ROWS - 1}) k")
        self.locate(c)

    def locate(self, c):
        self.workers = [
            c.must(f"SELECT primary_worker, fallback_worker FROM understudy.locate('probe', {k})")[
                0
            ]
            for k in range(self.ROWS)
        ]

    def step(self, c, rng):
        reads = c.number // len(c.urls) == 0
        k = rng.randrange(self.ROWS) if reads else c.number * self.KEYS + rng.randrange(self.KEYS)
        self.request(c, k, reads)

    def request(self, c, k, reads):
        with c.txn("read" if reads else "write", end=None) as t:
            t.facts["workers"] = self.workers[k]
            if reads:
                t.facts["saw"] = c.sql("SELECT k, n FROM probe WHERE k = %s", k)
                t.expect("missing-or-extra-rows", len(t.facts["saw"]), 1)
            else:
                t.facts["wrote"] = [(k, x := fresh())]
                c.change(1, "UPDATE probe SET n = greatest(n, %s) WHERE k = %s", x, k)
        return t

    def read_all(self, c, t):
        t.facts["saw"] = c.sql("SELECT k, n FROM probe")
        t.expect("missing-or-extra-rows", len(t.facts["saw"]), self.ROWS)

    check = staticmethod(check_rising)


class Append(Workload):
    """Lists, which are read by key and by range, and appended to in every way that SQL has."""

    per_gateway, pause, KEYS = 2, 0.1, 600
    APPENDS = (
        "UPDATE list SET v = v || %s WHERE k = %s",
        "UPDATE list SET v = v || %s WHERE k = %s",
        "UPDATE list SET v = v || %s WHERE twin = %s",
        "INSERT INTO list (v, k) VALUES (%s, %s) ON CONFLICT (k) DO UPDATE SET v = list.v || "
        "excluded.v",
        "MERGE INTO list USING (VALUES (%s::text, %s::int)) new (v, k) ON list.k = new.k "
        "WHEN MATCHED THEN UPDATE SET v = list.v || new.v",
        "delete and insert",
    )

    def setup(self, c):
        c.must("CREATE TABLE list (k int PRIMARY KEY, twin int, v text, pad text)")
        c.must(
            f"INSERT INTO list SELECT k, k, '', repeat('x', {self.pad}) FROM generate_series(0, "
            f"{self.KEYS - 1}) k"
        )
        c.must("CREATE INDEX ON list (twin)")

    def step(self, c, rng):
        keys = [(int(now() * 4) + rng.randrange(12)) % self.KEYS for _ in range(rng.randint(1, 4))]
        roll = rng.random()
        if roll < 0.2:
            with c.txn("write", end=None, allowed=CONFLICTS) as t:
                self._append(c, t, keys[0], rng.choice(self.APPENDS[:-1]))
        elif roll < 0.45:
            with c.txn("read", end=rng.choice((None, "COMMIT"))) as t:
                for _ in range(2 if c.end else 1):
                    self._read(c, t, keys, rng)
        else:
            with c.txn("mixed", end=commit_or_not(rng), allowed=CONFLICTS) as t:
                for k in keys:
                    self._one_of_many(c, t, k, rng)

    def _one_of_many(self, c, t, k, rng):
        roll = rng.random()
        if roll < 0.4:
            self._read(c, t, [k], rng, " FOR UPDATE" * (roll < 0.05))
        elif roll < 0.5:
            c.sql("SAVEPOINT s")
            c.change(1, rng.choice(self.APPENDS[:-1]), " undone", k)
            c.sql("ROLLBACK TO s")
        else:
            self._append(c, t, k, rng.choice(self.APPENDS))

    def _append(self, c, t, k, way):
        x = str(fresh())
        if way == "delete and insert":
            old = "".join(v for (v,) in c.change(1, "DELETE FROM list WHERE k = %s RETURNING v", k))
            t.ops += [("r", k, old), ("a", k, x)]
            c.change(
                1,
                f"INSERT INTO list VALUES (%s, %s, %s, repeat('y', {self.pad}))",
                k,
                k,
                f"{old} {x}",
            )
        else:
            t.ops.append(("a", k, x))
            c.change(1, way, " " + x, k)

    def _read(self, c, t, keys, rng, lock=""):
        if rng.random() < 0.2:
            keys = range(min(keys), min(min(keys) + 8, self.KEYS))
            rows = c.sql(
                "SELECT k, v FROM list WHERE k BETWEEN %s AND %s" + lock, keys[0], keys[-1]
            )
        else:
            rows = c.sql(
                f"SELECT k, v FROM list WHERE {rng.choice(('k', 'k', 'twin'))} IN ({places(keys)})"
                + lock,
                *keys,
            )
        t.expect("missing-or-extra-rows", sorted(k for k, _ in rows), sorted(set(keys)))
        t.ops += [("r", k, v) for k, v in rows]

    def read_all(self, c, t):
        t.ops += [("r", k, v) for k, v in c.sql("SELECT k, v FROM list")]
        t.expect("missing-or-extra-rows", len(t.ops), self.KEYS)

    check = staticmethod(check_lists)


class Bank(Workload):
    """Tills move money between accounts by additions under a CHECK. Each transfer is also a
    numbered row of a ledger that is hashed in two levels, and an addition to a large table of
    stock.

    So the count of each till's ledger rows says exactly which transfers a reader sees, and every
    other answer in that snapshot follows from it. A till whose commit is in doubt is retired, and
    its client opens another."""

    per_gateway, pause, ACCOUNTS, START, SKUS, DEPTS, STORES = 4, 0.15, 16, 100, 120_000, 5, 6
    QUESTIONS = {
        "tills": "SELECT 'tills', till, count(*) FROM ledger {at} GROUP BY till",
        "last": "SELECT 'tills', till, max(seq) FROM ledger {at} GROUP BY till",
        "balance": "SELECT 'balance', id, balance FROM account {at}",
        "one balance": "SELECT 'balance', id, balance FROM account {at} WHERE id = %s",
        "one store": "SELECT 'store', store, sum(amount) FROM ledger {at} WHERE store = %s GROUP "
        "BY store",
        "dept": "SELECT 'dept', dept, sum(sold) FROM stock {at} GROUP BY dept",
        "small join": "SELECT 'dept', twin, sum(sold) FROM stock {at} JOIN dept {at} USING (dept) "
        "GROUP BY twin",
        "large join": "SELECT 'dept', dept, sum(amount) FROM ledger {at} JOIN stock {at} USING "
        "(sku) GROUP BY dept",
        "exchange": "SELECT 'dept', b.dept, sum(b.sold) FROM stock {at} a JOIN stock {at} b ON "
        "a.other = b.sku GROUP BY 2",
    }

    def setup(self, c):
        c.must(
            "CREATE TABLE account (id int PRIMARY KEY, balance numeric(14,2) CHECK (balance >= 0), "
            "pad text)"
        )
        c.must(
            "CREATE TABLE ledger (store int, till int, seq int, sku int, amount numeric(14,2), "
            "PRIMARY KEY (store, till, seq)) DISTRIBUTED BY (store, till, seq) OVER 3 WORKERS PER "
            "(store)"
        )
        c.must("CREATE TABLE stock (sku int PRIMARY KEY, dept int, other int, sold numeric(14,2))")
        c.must("CREATE TABLE dept (dept int PRIMARY KEY, twin int) DISTRIBUTED OVER 2 WORKERS")
        c.must("CREATE TABLE report (n int, question text, key int, value numeric(14,2))")
        c.must(
            f"INSERT INTO account SELECT id, {self.START}, repeat('x', {self.pad}) "
            f"FROM generate_series(0, {self.ACCOUNTS - 1}) id"
        )
        c.must(f"INSERT INTO dept SELECT d, d FROM generate_series(0, {self.DEPTS - 1}) d")
        c.must(
            f"INSERT INTO stock SELECT i, i % {self.DEPTS}, i * 7 % {self.SKUS}, 0 "
            f"FROM generate_series(0, {self.SKUS - 1}) i"
        )
        c.create_user("analyst")
        c.must("GRANT SELECT ON account, ledger, stock, dept, report TO analyst")
        c.must("GRANT INSERT ON report TO analyst")
        time.sleep(1)  # AS OF may be taken as a thousandth of its age earlier.
        self.began = now()

    def step(self, c, rng):
        if c.number >= 2 * len(c.urls):
            return self._transfer(c, rng)
        time.sleep(rng.uniform(0, 0.4))
        slow = c.number >= len(c.urls) and self.slow_readers
        roll = 0.5 if slow else rng.random()
        if roll < 0.4 and c.number == 0:
            self._fill(c.at(rng.randrange(len(c.urls)), "analyst"), rng)
        elif roll < 0.7:
            with c.txn("read") as t:
                for question in rng.sample(["tills", *rng.sample(sorted(self.QUESTIONS), 3)], 4):
                    self._ask(c, t, [question], rng.randrange(self.STORES))
                    time.sleep(rng.uniform(0, 3) * slow)
        else:
            with c.txn("as of" if roll < 0.9 else "read", end=None) as t:
                if t.kind == "as of":
                    t.facts["as of"] = max(
                        self.began, t.t0 - rng.choice((0.05, 2, 10, 100)) * rng.random()
                    )
                self._ask(
                    c,
                    t,
                    ["tills", *rng.sample(sorted(self.QUESTIONS), 2)],
                    rng.randrange(self.STORES),
                )

    def _transfer(self, c, rng):
        till, seq = c.memory.get("till") or (fresh(), 1)
        source, target = rng.sample(range(self.ACCOUNTS), 2)
        amount, store = decimal.Decimal(rng.randint(1, 160)) / 4, rng.randrange(self.STORES)
        sku = rng.randrange(rng.choice((20, self.SKUS)))
        way = rng.choice(
            ("add", "add", "add", "guard", "lock", "savepoint", "billion", "whole", "whole")
        )
        end = {"billion": "ROLLBACK", "whole": None}.get(way, "COMMIT")
        entry = "INSERT INTO ledger VALUES (%s, %s, %s, %s, %s)", (store, till, seq, sku, amount)
        credit = "UPDATE account SET balance = balance + %s WHERE id = %s", (amount, target)
        sale = "UPDATE stock SET sold = sold + %s WHERE sku = %s", (amount, sku)
        with c.txn("transfer", end, allowed=CONFLICTS + ["23514"]) as t:
            t.facts["transfer"] = till, seq, source, target, store, sku, amount
            if way == "savepoint":
                c.sql("SAVEPOINT s")
            if way in ("savepoint", "billion"):
                c.change(
                    1, "UPDATE account SET balance = balance + 1000000000 WHERE id = %s", source
                )
            if way == "savepoint":
                c.sql("ROLLBACK TO s")
            if way == "whole":
                c.change_together(entry, (credit[0], (-amount, source)), credit, sale)
            else:
                c.change(1, entry[0], *entry[1])
                self._withdraw(c, t, way, source, amount)
                c.change(1, credit[0], *credit[1])
                c.change(1, sale[0], *sale[1])
        c.memory["till"] = {"ok": (till, seq + 1), "fail": (till, seq), "unknown": None}[t.outcome]

    def _withdraw(self, c, t, way, account, amount):
        if way == "guard":
            c.sql(
                "UPDATE account SET balance = balance - %s WHERE id = %s AND balance >= %s",
                amount,
                account,
                amount,
            )
            c.end = c.end if c.count else "ROLLBACK"
        elif way == "lock":
            ((balance,),) = c.sql("SELECT balance FROM account WHERE id = %s FOR UPDATE", account)
            t.expect("G1a", balance <= self.ACCOUNTS * self.START, True)
            c.change(1, "UPDATE account SET balance = %s WHERE id = %s", balance - amount, account)
        else:
            c.change(1, "UPDATE account SET balance = balance - %s WHERE id = %s", amount, account)

    def _union(self, questions, key, at=""):
        text = " UNION ALL ".join(self.QUESTIONS[question].format(at=at) for question in questions)
        return text, [key] * text.count("%s")

    def _ask(self, c, t, questions, key=0):
        text, parameters = self._union(questions, key, as_of(t))
        rows = c.sql(text, *parameters)
        t.facts.setdefault("answers", []).append([questions, key, rows])

    def _fill(self, c, rng):
        """A user who may only read the sources fills a table that nobody else uses, and reads it
        back."""
        questions, n = ["tills", "balance", rng.choice(("dept", "large join"))], fresh()
        with c.txn("fill") as filled:
            c.sql(f"INSERT INTO report SELECT {n}, * FROM ({self._union(questions, 0)[0]}) answers")
            time.sleep(0.05)
        if filled.outcome != "unknown":
            with c.txn("read the fill", end=None) as t:
                rows = c.sql("SELECT question, key, value FROM report WHERE n = %s", n)
                if filled.outcome == "ok":
                    t.facts.update(answers=[[questions, 0, rows]], between=[filled.t0, filled.t1])
                else:
                    t.expect("G1a", rows, [])
        if filled.outcome == "ok":
            with c.txn("as of", end=None) as t:
                t.facts["as of"] = filled.t_commit - 0.001
                t.expect(
                    "as-of-late",
                    c.sql(f"SELECT count(*) FROM report {as_of(t)} WHERE n = %s", n),
                    [(0,)],
                )

    def read_all(self, c, t):
        for question in self.QUESTIONS:
            self._ask(c, t, [question])

    def check(self, txns, final):
        transfers = collections.defaultdict(list)
        for t in txns:
            if "transfer" in t.facts and t.outcome != "fail":
                transfers[t.facts["transfer"][0]].append(t)
        readers = [(t, tills) for t in txns if (tills := self._tills_seen(t)) is not None]
        state, applied, previous = self._start(), collections.Counter(), None
        for t, tills in sorted(readers, key=lambda reader: sum(reader[1].values())):
            yield from self._check_times(t, tills, transfers, final)
            if any(count > len(transfers[till]) for till, count in tills.items()):
                continue
            if applied - tills:
                yield (
                    "incompatible-order",
                    f"{t} and {previous} each see a transfer that the other does not",
                )
                state, applied = self._start(), collections.Counter()
            for till, count in tills.items():
                for transfer in transfers[till][applied[till] : count]:
                    self._apply(state, *transfer.facts["transfer"])
            applied, previous = tills, t
            yield from self._check_answers(t, state)

    @staticmethod
    def _tills_seen(t):
        for questions, _, rows in t.facts.get("answers", ()):
            if "tills" in questions:
                return collections.Counter(
                    {key: int(value) for what, key, value in rows if what == "tills"}
                )

    def _start(self):
        return {
            "tills": {},
            "store": {},
            "dept": {},
            "balance": dict.fromkeys(range(self.ACCOUNTS), self.START),
        }

    def _apply(self, state, till, seq, source, target, store, sku, amount):
        state["tills"][till] = seq
        for what, key, change in [
            ("balance", source, -amount),
            ("balance", target, amount),
            ("store", store, amount),
            ("dept", sku % self.DEPTS, amount),
        ]:
            state[what][key] = state[what].get(key, 0) + change

    @staticmethod
    def _check_times(t, tills, transfers, final):
        earliest, latest = t.t0, t.t1
        too_few, too_many = "lost-write" if t is final else "realtime", "G1a"
        if at := t.facts.get("as of"):
            earliest, latest, too_few, too_many = (
                at - (t.t1 - at) / 1000 - 0.002,
                at,
                "as-of-early",
                "as-of-late",
            )
        for till in {*transfers, *tills}:
            mine, seen = transfers[till], tills[till]
            if seen > len(mine) or seen and mine[seen - 1].t_commit > latest:
                yield (
                    "G1a" if seen > len(mine) else too_many,
                    f"{t} sees {seen} transfers of till {till}",
                )
            elif seen < len(mine) and mine[seen].outcome == "ok" and mine[seen].t1 < earliest:
                yield (
                    too_few,
                    f"{t} does not see {mine[seen]}, acknowledged {earliest - mine[seen].t1:.3f} s "
                    "before",
                )

    def _check_answers(self, t, state):
        if min(state["balance"].values()) < 0:
            yield "bound-passed", f"{t} sees transfers that overdraw an account"
        for questions, key, rows in t.facts["answers"]:
            right = [
                row for question in questions for row in self._right_answer(state, question, key)
            ]
            if sorted(map(tuple, rows)) != sorted(right):
                got, right = collections.Counter(map(tuple, rows)), collections.Counter(right)
                yield (
                    "wrong-sum",
                    f"{t} asked {questions}: {[*got - right][:3]} for {[*right - got][:3]}",
                )

    def _right_answer(self, state, question, key):
        what = self.QUESTIONS[question].split("'")[1]
        values = state[what]
        if question in ("dept", "small join", "exchange"):
            values = dict.fromkeys(range(self.DEPTS), 0) | values
        return [
            (what, k, value)
            for k, value in values.items()
            if k == key or not question.startswith("one")
        ]


class Batch(Workload):
    """One client rewrites a whole table again and again, and commits or gives up in some way. Every
    row holds the list of the batches so far, so all rows must always agree."""

    pause, ROWS = 0.4, 20_000
    ENDS = {
        "commit": [],
        "alone": [],
        "savepoint": [],
        "rollback": [],
        "cut": ["broken"],
        "cancel": ["57014"],
        "error": ["22012"],
    }

    def setup(self, c):
        c.must("CREATE TABLE batch (id int PRIMARY KEY, log text, n int, pad text)")
        c.must(
            "INSERT INTO batch SELECT i, '', 0, md5(i::text) FROM generate_series(0, "
            f"{self.ROWS - 1}) i"
        )

    def step(self, c, rng):
        if c.number == 0:
            self._rewrite(c.at(rng.randrange(len(c.urls))), rng.choice(sorted(self.ENDS)), rng)
        elif rng.random() < 0.4:
            with c.txn("scan", end=None) as t:
                self.read_all(c, t)
        else:
            with c.txn("points") as t:
                for _ in range(3):
                    rows = c.sql("SELECT log FROM batch WHERE id = %s", rng.randrange(self.ROWS))
                    t.expect("missing-or-extra-rows", len(rows), 1)
                    t.ops += [("r", 0, log) for (log,) in rows]
                    time.sleep(0.05)
                t.expect("partial-batch", len(set(t.ops)), 1)

    def _rewrite(self, c, way, rng):
        x, end = (
            str(fresh()),
            {"alone": None, "commit": "COMMIT", "savepoint": "COMMIT"}.get(way, "ROLLBACK"),
        )
        interruption = threading.Timer(
            rng.uniform(0, 0.1), {"cut": c.cut, "cancel": c.cancel}.get(way, int)
        )
        with c.txn(way, end, allowed=self.ENDS[way]) as t:
            if way in ("savepoint", "cut", "cancel"):
                c.sql("SAVEPOINT s")
                interruption.start()
            if way == "savepoint":
                c.change(self.ROWS // 2, "UPDATE batch SET log = 'undone' WHERE id % 2 = 0")
                c.sql("ROLLBACK TO s")
            t.ops.append(("a", 0, x))
            step = f"1 / (id - {rng.randrange(self.ROWS)})" if way == "error" else 1
            c.change(self.ROWS, f"UPDATE batch SET log = log || ' {x}', n = n + {step}")
            time.sleep(rng.uniform(0, 0.4) if end else 0)
        if way in ("cut", "cancel"):
            interruption.cancel()
            c.close()  # So that a late interruption cannot meet the next transaction.

    def read_all(self, c, t):
        rows = c.sql(
            "SELECT log, n, count(*), sum(id), count(*) FILTER (WHERE pad = md5(id::text)) FROM "
            "batch GROUP BY 1, 2"
        )
        t.expect("partial-batch", len(rows), 1)
        for log, *numbers in rows[:1]:
            t.ops.append(("r", 0, log))
            t.expect(
                "partial-batch",
                numbers,
                [len(log.split()), self.ROWS, sum(range(self.ROWS)), self.ROWS],
            )

    check = staticmethod(check_lists)


class Small(Workload):
    """Small tables that are read until every gateway has cached them, and then changed in one of
    many ways, DDL among them. All rows of a table hold the same list. Bystanders read a table and
    append to a note, which the table's writer reads, so that a stale cache also shows as a
    cycle."""

    pause, TABLES, ROWS, FACTS = 0.2, 6, 12, 60_000
    ALONE = "bulk", "upsert", "merge"
    WAYS = (
        *ALONE,
        "keyed",
        "rollback",
        "refill",
        "copy",
        "select",
        "truncate",
        "recreate",
        "swap",
        "layout",
        "column",
    )

    def setup(self, c):
        c.must("CREATE TABLE fact (id int PRIMARY KEY, dim int)")
        c.must(
            f"INSERT INTO fact SELECT i, i % {self.ROWS} FROM generate_series(0, {self.FACTS - 1}) "
            "i"
        )
        c.must("CREATE TABLE note (k int PRIMARY KEY, v text)")
        c.must(f"INSERT INTO note SELECT i, '' FROM generate_series(0, {self.TABLES - 1}) i")
        for i in range(self.TABLES):
            c.must(f"CREATE TABLE dim{i} (id int PRIMARY KEY, log text)")
            c.must(f"INSERT INTO dim{i} SELECT i, '' FROM generate_series(0, {self.ROWS - 1}) i")

    def step(self, c, rng):
        i = rng.randrange(self.TABLES)
        if c.number == 0:
            reader = c.at(rng.randrange(len(c.urls)))
            self._read_alone(reader, i, True)
            self._write(c.at(rng.randrange(len(c.urls))), i, rng.choice(self.WAYS))
            self._read_alone(reader, i, True)
        elif rng.random() < 0.04 and self.slow_readers:
            with c.txn("slow read") as t:
                for i in rng.choices(range(self.TABLES), k=3):
                    self._read(c, t, i, rng.random() < 0.5)
                    time.sleep(rng.uniform(0, 3))
        elif rng.random() < 0.8:
            self._read_alone(c, i, rng.random() < 0.5)
        else:
            with c.txn("bystander", allowed=CONFLICTS) as t:
                self._read(c, t, i, rng.random() < 0.5)
                time.sleep(0.1)
                t.ops.append(("a", f"note{i}", x := str(fresh())))
                c.change(1, "UPDATE note SET v = v || %s WHERE k = %s", " " + x, i)

    def _read_alone(self, c, i, join):
        with c.txn("read", end=None) as t:
            self._read(c, t, i, join)

    def _read(self, c, t, i, join=False):
        rows = c.sql(
            f"SELECT log, count(*) FROM dim{i} d {'JOIN fact ON fact.dim = d.id' * join} WHERE "
            "d.id >= %s GROUP BY log",
            0,
        )
        t.expect("partial-table", [count for _, count in rows], [self.FACTS if join else self.ROWS])
        t.ops += [("r", i, log) for log, _ in rows[:1]]
        return rows[0][0] if rows else ""

    def _write(self, c, i, way):
        table, x, keys = f"dim{i}", str(fresh()), range(self.ROWS)
        end = None if way in self.ALONE else "ROLLBACK" if way == "rollback" else "COMMIT"
        with c.txn(way, end, allowed=CONFLICTS) as t:
            log = None
            if end:
                t.ops.append(("r", f"note{i}", c.sql("SELECT v FROM note WHERE k = %s", i)[0][0]))
                log = f"{self._read(c, t, i)} {x}"
            t.ops.append(("a", i, x))
            values = ", ".join(f"({k}, '{log}')" for k in keys)
            update, insert = (
                f"UPDATE {table} SET log = log || ' {x}'",
                f"INSERT INTO {table} VALUES {values}",
            )
            delete, columns = f"DELETE FROM {table}", "(id int PRIMARY KEY, log text)"
            source = f"SELECT id FROM fact WHERE id < {self.ROWS}"
            for statement in {
                "bulk": [update],
                "rollback": [f"TRUNCATE {table}", insert],
                "refill": [delete, insert],
                "copy": [delete],
                "keyed": [f"{update} WHERE id IN {tuple(keys)}"],
                "truncate": [f"TRUNCATE {table}", insert],
                "upsert": [f"{insert} ON CONFLICT (id) DO UPDATE SET log = {table}.log || ' {x}'"],
                "merge": [
                    f"MERGE INTO {table} d USING ({source}) s ON d.id = s.id "
                    f"WHEN MATCHED THEN UPDATE SET log = d.log || ' {x}'"
                ],
                "select": [delete, f"INSERT INTO {table} SELECT id, '{log}' FROM ({source}) s"],
                "recreate": [f"DROP TABLE {table}", f"CREATE TABLE {table} {columns}", insert],
                "swap": [
                    f"CREATE TABLE next{x} {columns}",
                    f"INSERT INTO next{x} VALUES {values}",
                    f"DROP TABLE {table}",
                    f"ALTER TABLE next{x} RENAME TO {table}",
                ],
                "layout": [
                    update,
                    f"ALTER TABLE {table} SET DISTRIBUTED BY (id) OVER {2 + int(x) % 3} WORKERS",
                ],
                "column": [
                    f"ALTER TABLE {table} DROP COLUMN log",
                    f"ALTER TABLE {table} ADD COLUMN log text DEFAULT '{log}'",
                ],
            }[way]:
                c.sql(statement)
            if way == "copy":
                c.copy(f"COPY {table} FROM STDIN", [f"{k}\t{log}\n" for k in keys])
            if end:
                self._read(c, t, i)

    def read_all(self, c, t):
        for i in range(self.TABLES):
            self._read(c, t, i)
        t.ops += [("r", f"note{k}", v) for k, v in c.sql("SELECT k, v FROM note")]

    check = staticmethod(check_lists)


class Load(Workload):
    """Loads of every kind and size go into a table with a key and one without, and are later
    deleted. Each must be whole or absent. A table that never changes is also streamed, and joined
    through an exchange."""

    pause, STILL, SIZES = 0.8, 60_000, (3, 200, 6000)

    def setup(self, c):
        c.must("CREATE TABLE keyed (load int, line int, size int, PRIMARY KEY (load, line))")
        c.must(
            "CREATE TABLE heap (load int, line int, size int, even int, note text) DISTRIBUTED BY "
            "(even)"
        )
        c.must("CREATE TABLE even (id int PRIMARY KEY)")
        c.must(f"INSERT INTO even SELECT generate_series(0, {self.STILL}, 2)")
        c.must("CREATE TABLE still (id int PRIMARY KEY, other int)")
        c.must(
            f"INSERT INTO still SELECT i, i * 7 % {self.STILL} FROM generate_series(0, "
            f"{self.STILL - 1}) i"
        )

    def step(self, c, rng):
        kind = rng.choice(
            (
                "copy",
                "copy",
                "file",
                "select",
                "join",
                "count",
                "count",
                "stream",
                "cursor",
                "exchange",
            )
        )
        mine = c.memory.setdefault("loads", [])
        if len(mine) > 3:
            with c.txn("delete", end=None, allowed=CONFLICTS) as t:
                table, load, size = mine.pop(0)
                t.facts["removed"] = [load]
                c.change(size, f"DELETE FROM {table} WHERE load = %s", load)
        elif kind in ("copy", "file", "select", "join"):
            load = (
                "heap" if kind == "join" else rng.choice(("keyed", "heap")),
                fresh(),
                rng.choice(self.SIZES),
            )
            if self._load(
                c, kind, rng.choice((None, None, "COMMIT", "ROLLBACK")), rng.random() < 0.1, *load
            ):
                mine.append(load)
        else:
            with c.txn(kind, end="COMMIT" if kind == "cursor" else None) as t:
                self.read_all(c, t) if kind == "count" else self._read_still(c, t, kind)

    def _load(self, c, kind, end, spoiled, table, load, size):
        lines = [f"{load}\t{line}\t{size}\n" for line in range(size)] + ["bad\t0\t0\n"] * spoiled
        with c.txn(kind, end, allowed=CONFLICTS + ["22P02"] * spoiled) as t:
            t.facts["added"] = [load]
            if kind == "copy":
                c.copy(f"COPY {table} (load, line, size) FROM STDIN", lines)
            elif kind == "file":
                (self.files / f"{load}.txt").write_text("".join(lines))
                c.change(size, f"COPY {table} (load, line, size) FROM '{self.files}/{load}.txt'")
            elif (
                kind == "join"
            ):  # It is slow enough to meet a fault, and half of its rows hash a null.
                c.change(
                    size,
                    f"INSERT INTO heap SELECT {load}, id, {size}, even.id, md5(repeat(other::text, "
                    "4000)) "
                    f"FROM still LEFT JOIN even USING (id) WHERE still.id < {size}",
                )
            else:
                c.change(
                    size,
                    f"INSERT INTO {table} SELECT {load}, other, {size} FROM still WHERE other < "
                    f"{size}",
                )
        return t.outcome == "ok"

    def _read_still(self, c, t, kind):
        if kind == "exchange":
            (answer,) = c.sql(
                "SELECT count(*), sum(b.id) FROM still a JOIN still b ON a.other = b.id"
            )
            return t.expect("wrong-join", answer, [self.STILL, sum(range(self.STILL))])
        if kind == "stream":
            rows = c.sql("SELECT id FROM still")
        else:
            c.sql("DECLARE slow CURSOR FOR SELECT b.id FROM still a JOIN still b ON a.other = b.id")
            rows = []
            while more := c.sql("FETCH 15000 FROM slow"):
                rows += more
                time.sleep(0.3)
        t.expect("missing-or-extra-rows", [len(rows), len(set(rows))], [self.STILL] * 2)

    def read_all(self, c, t):
        rows = c.sql(
            "SELECT load, size, count(*), sum(line) "
            "FROM (TABLE keyed UNION ALL SELECT load, line, size FROM heap) loads GROUP BY 1, 2"
        )
        t.facts["saw"] = [row[0] for row in rows]
        t.expect(
            "partial-load", [row for row in rows if row[2:] != (row[1], sum(range(row[1])))], []
        )

    check = staticmethod(check_set)


class Rules(Workload):
    """Invariants that only serializability keeps. A ticket holds the count of its group's tickets,
    so each group must count 0, 1, 2. Somebody goes off duty only while a colleague is on. Codes are
    UNIQUE, and every child has its parent."""

    pause = 0.15

    def setup(self, c):
        c.must("CREATE TABLE ticket (id int PRIMARY KEY, grp bigint, seen bigint)")
        c.must("CREATE TABLE duty (id int PRIMARY KEY, grp int, active int)")
        c.must("INSERT INTO duty SELECT i, i / 2, 1 FROM generate_series(0, 5) i")
        c.must("CREATE TABLE parent (id int PRIMARY KEY, code int UNIQUE)")
        c.must(
            "CREATE TABLE child (id int PRIMARY KEY, parent int REFERENCES parent ON DELETE "
            "CASCADE)"
        )

    def step(self, c, rng):
        kind = rng.choice(
            ("ticket", "ticket", "duty", "duty", "parent", "child", "orphan", "invariants")
        )
        allowed = {"parent": ["23505"], "child": ["23503"]}.get(kind, []) + CONFLICTS * (
            kind != "invariants"
        )
        with c.txn(kind, allowed=allowed) as t:
            if kind == "ticket":
                ((seen,),) = c.sql(
                    "SELECT count(*) FROM ticket WHERE grp = %s", group := int(now())
                )
                time.sleep(0.05)
                t.facts["added"] = [x := fresh()]
                c.change(1, "INSERT INTO ticket VALUES (%s, %s, %s)", x, group, seen)
            elif kind == "duty":
                on = c.sql(
                    "SELECT id FROM duty WHERE grp = %s AND active = 1", group := rng.randrange(3)
                )
                t.expect("write-skew", bool(on), True)
                time.sleep(0.05)
                if len(on) > 1:
                    c.change(1, "UPDATE duty SET active = 0 WHERE id = %s", *rng.choice(on))
                else:
                    c.change(
                        2,
                        "UPDATE duty SET active = 1 WHERE id IN (%s, %s)",
                        2 * group,
                        2 * group + 1,
                    )
            elif kind == "invariants":
                self._read_invariants(c, t)
            else:
                c.sql(
                    *{
                        "parent": (
                            "INSERT INTO parent VALUES (%s, %s)",
                            rng.randrange(5),
                            rng.randrange(3),
                        ),
                        "child": ("INSERT INTO child VALUES (%s, %s)", fresh(), rng.randrange(5)),
                        "orphan": ("DELETE FROM parent WHERE id = %s", rng.randrange(5)),
                    }[kind]
                )
                time.sleep(0.05)

    def _read_invariants(self, c, t):
        for anomaly, query in [
            (
                "phantom",
                "SELECT grp FROM ticket GROUP BY grp HAVING count(DISTINCT seen) <> count(*) OR "
                "max(seen) >= count(*)",
            ),
            ("write-skew", "SELECT grp FROM duty GROUP BY grp HAVING sum(active) = 0"),
            ("constraint-broken", "SELECT code FROM parent GROUP BY code HAVING count(*) > 1"),
            (
                "constraint-broken",
                "SELECT id FROM child WHERE NOT EXISTS (SELECT FROM parent p WHERE p.id = parent)",
            ),
        ]:
            t.expect(anomaly, c.sql(query), [])

    def read_all(self, c, t):
        self._read_invariants(c, t)
        t.facts["saw"] = [x for (x,) in c.sql("SELECT id FROM ticket")]

    check = staticmethod(check_set)


class Sequence(Workload):
    """Numbers from a sequence, and from a serial key, by single statements and in bulk."""

    pause = 0.15

    def setup(self, c):
        c.must("CREATE SEQUENCE numbers")
        c.must("CREATE TABLE receipt (id bigserial PRIMARY KEY, mark int)")

    def step(self, c, rng):
        if rng.random() < 0.5:
            with c.txn("nextval", end=rng.choice((None, "ROLLBACK"))) as t:
                rows = c.sql(
                    "SELECT nextval('numbers') FROM generate_series(1, %s::int)",
                    rng.choice((1, 1, 30, 250)),
                )
                t.facts["numbers"] = [n for (n,) in rows]
        else:
            with c.txn("serial", end=None) as t:
                t.facts["added"] = [mark := fresh()]
                t.facts["numbers"] = [
                    -n
                    for (n,) in c.change(
                        1, "INSERT INTO receipt (mark) VALUES (%s) RETURNING id", mark
                    )
                ]

    def read_all(self, c, t):
        t.facts["saw"] = [mark for (mark,) in c.sql("SELECT mark FROM receipt")]

    def check(self, txns, final):
        yield from check_set(txns, final)
        taken = {}
        for t in txns:
            if t.error == "23505":
                yield "number-twice", f"{t}: {t.message}"
            for n in t.facts.get("numbers", ()):
                if n in taken:
                    yield "number-twice", f"{t} and {taken[n]} both got {abs(n)}"
                taken[n] = t


class Catalog(Workload):
    """A table is created, filled and registered in one transaction, and dropped and struck off in
    another. The register and the catalog must always agree. A privilege is also granted and
    revoked, and tried elsewhere."""

    pause = 0.5

    def setup(self, c):
        c.must("CREATE TABLE register (n int PRIMARY KEY)")
        c.must("CREATE TABLE secret AS SELECT 1 AS n")
        c.create_user("visitor")

    def step(self, c, rng):
        mine = c.memory.setdefault("tables", [])
        if c.number == 0 and rng.random() < 0.5:
            self._try_privilege(c, rng)
        elif rng.random() < 0.5:
            with c.txn("read") as t:
                self.read_all(c, t)
        elif len(mine) > 1:
            with c.txn("drop", commit_or_not(rng), allowed=CONFLICTS) as t:
                t.facts["removed"] = [n := mine[0]]
                c.sql(f"DROP TABLE made_{n}")
                c.change(1, "DELETE FROM register WHERE n = %s", n)
            del mine[: t.outcome != "fail"]
        else:
            with c.txn("create", commit_or_not(rng), allowed=CONFLICTS) as t:
                t.facts["added"] = [n := fresh()]
                c.change(1, "INSERT INTO register VALUES (%s)", n)
                c.sql(f"CREATE TABLE draft_{n} AS SELECT {n} AS n FROM generate_series(1, 50)")
                c.sql(f"ALTER TABLE draft_{n} RENAME TO made_{n}")
            mine += [n] * (t.outcome == "ok")

    def _try_privilege(self, c, rng):
        grant = rng.random() < 0.5
        with c.txn("grant" if grant else "revoke", end=None, allowed=CONFLICTS) as changed:
            c.sql(
                "GRANT SELECT ON secret TO visitor"
                if grant
                else "REVOKE SELECT ON secret FROM visitor"
            )
        if changed.outcome == "ok":
            visitor = c.at(rng.randrange(len(c.urls)), "visitor")
            with visitor.txn("visit", end=None, allowed=["42501"] * (not grant)) as t:
                visitor.sql("SELECT n FROM secret WHERE n = %s", 1)
                t.expect("privilege-ignored", grant, True)

    def read_all(self, c, t):
        t.facts["saw"] = registered = [n for (n,) in c.sql("SELECT n FROM register")]
        names = c.sql("SELECT tablename FROM pg_tables WHERE tablename ~ '^(made|draft)_'")
        t.expect(
            "catalog-apart",
            sorted(name for (name,) in names),
            sorted(f"made_{n}" for n in registered),
        )
        for n in registered[-2:]:
            t.expect("catalog-apart", c.sql(f"SELECT count(*), min(n) FROM made_{n}"), [(50, n)])

    check = staticmethod(check_set)


class Nulls(Workload):
    """One client fills a table that has no key from an outer join, slowly enough to meet a fault.
    Most of the rows hash a null, in the source or only in the result, so one task runs for longer
    than the others and may be redone alone. Each fill must have each row once."""

    pause, ROWS = 0.2, 40_000
    SOURCES = (
        "sale LEFT JOIN buyer ON buyer.id = sale.buyer",
        "keyed_sale sale LEFT JOIN buyer ON buyer.id = sale.id",
        "buyer RIGHT JOIN sale ON buyer.id = sale.buyer",
    )

    def setup(self, c):
        c.must("CREATE TABLE sale (id int, buyer int) DISTRIBUTED BY (buyer)")
        c.must("CREATE TABLE keyed_sale (id int PRIMARY KEY)")
        c.must("CREATE TABLE buyer (id int PRIMARY KEY)")
        c.must(
            "CREATE TABLE filled (fill int, id int, buyer int, note text) DISTRIBUTED BY (buyer)"
        )
        c.must(f"INSERT INTO keyed_sale SELECT generate_series(0, {self.ROWS - 1})")
        c.must("INSERT INTO sale SELECT id, CASE WHEN id % 3 = 0 THEN id END FROM keyed_sale")
        c.must("INSERT INTO buyer SELECT id FROM keyed_sale WHERE id % 6 = 0")

    def step(self, c, rng):
        mine = c.memory.setdefault("fills", [])
        if c.number:
            time.sleep(1)
            with c.txn("count", end=None) as t:
                return self.read_all(c, t)
        c = c.at(rng.randrange(len(c.urls)))
        if len(mine) > 2:
            with c.txn("delete", end=None, allowed=CONFLICTS) as t:
                t.facts["removed"] = [fill := mine.pop(0)]
                return c.change(self.ROWS, "DELETE FROM filled WHERE fill = %s", fill)
        rows = (
            f"SELECT {(fill := fresh())} AS fill, sale.id, buyer.id AS buyer, "
            f"md5(repeat(sale.id::text, 2000)) AS note FROM {rng.choice(self.SOURCES)}"
        )
        insert = f"INSERT INTO filled {rows}"
        merge = (
            f"MERGE INTO filled f USING ({rows}) s ON (f.fill, f.id) = (s.fill, s.id) "
            "WHEN NOT MATCHED THEN INSERT VALUES (s.fill, s.id, s.buyer, s.note)"
        )
        with c.txn("fill", rng.choice((None, None, "COMMIT", "ROLLBACK")), CONFLICTS) as t:
            t.facts["added"] = [fill]
            c.change(self.ROWS, rng.choice((insert, insert, merge)))
        mine += [fill] * (t.outcome == "ok")

    def read_all(self, c, t):
        rows = c.sql(
            "SELECT fill, count(*), count(DISTINCT id), count(buyer) FROM filled GROUP BY fill"
        )
        t.facts["saw"], whole = [row[0] for row in rows], (self.ROWS, self.ROWS, self.ROWS // 6 + 1)
        t.expect("missing-or-extra-rows", [row for row in rows if row[1:] != whole], [])

    check = staticmethod(check_set)


class Family(Workload):
    """Batches read a column that a feed is adding to, and then give a parent many children in
    bulk. Others delete parents meanwhile, with and without a cascade. No child may be an orphan."""

    per_gateway, pause, PARENTS = 2, 0.1, 3

    def setup(self, c):
        c.must("CREATE TABLE shelf (k int PRIMARY KEY, n bigint)")
        c.must("INSERT INTO shelf VALUES (0, 0)")
        c.must("CREATE TABLE basket (id int PRIMARY KEY)")
        c.must(
            "CREATE TABLE item (batch int, line int, basket int REFERENCES basket ON DELETE "
            "CASCADE, PRIMARY KEY (batch, line))"
        )
        c.must("CREATE TABLE claim (batch int, line int, basket int REFERENCES basket)")

    def step(self, c, rng):
        parent = rng.randrange(self.PARENTS)
        if c.number >= len(c.urls):
            with c.txn("feed", allowed=CONFLICTS):
                c.change(1, "UPDATE shelf SET n = n + 1 WHERE k = 0")
                time.sleep(rng.uniform(0, 0.03))
        elif c.number < 2:
            with c.txn("batch", allowed=[*CONFLICTS, "23503"]):
                if rng.random() < 0.6:  # Most of those that read it must fail.
                    c.sql("SELECT count(*) FROM shelf WHERE n < 0")
                time.sleep(rng.uniform(0, 0.3))
                c.change(
                    size := rng.choice((3, 2000)),
                    f"INSERT INTO {rng.choice(('item', 'claim'))} "
                    f"SELECT {fresh()}, line, {parent} FROM generate_series(1, {size}) line",
                )
                time.sleep(rng.uniform(0, 0.2))
        elif (roll := rng.random()) < 0.3:
            with c.txn("orphans", end=None) as t:
                self.read_all(c, t)
        elif roll < 0.5:
            with c.txn("remove", allowed=[*CONFLICTS, "23503"]):
                if rng.random() < 0.5:
                    c.sql("DELETE FROM claim WHERE basket = %s", parent)
                c.sql("DELETE FROM basket WHERE id = %s", parent)
        else:
            with c.txn("add", end=None, allowed=CONFLICTS):
                c.sql("INSERT INTO basket VALUES (%s) ON CONFLICT DO NOTHING", parent)

    def read_all(self, c, t):
        orphans = c.sql(
            "SELECT DISTINCT batch FROM (TABLE item UNION ALL TABLE claim) children "
            "WHERE basket NOT IN (SELECT id FROM basket)"
        )
        t.expect("constraint-broken", orphans, [])

    def check(self, txns, final):
        return ()


class Sync(Workload):
    """Two inserts outside BEGIN are answered, and only then does the client send Sync. Or it makes
    an error or vanishes instead. Both rows must show after the Sync, and neither without it."""

    pause = 0.3

    def setup(self, c):
        c.must("CREATE TABLE half (pair int, side int, PRIMARY KEY (pair, side))")

    def step(self, c, rng):
        way = rng.choice(("sync", "sync", "error", "cut"))
        with c.txn(way, None, {"error": ["22012"], "cut": ["broken"]}.get(way, [])) as t:
            t.facts["added"] = [pair := fresh()]
            with c.until_sync():
                for side in range(2):
                    c.change(1, "INSERT INTO half VALUES (%s, %s) RETURNING side", pair, side)
                self._look(c, rng)
                if way == "cut":
                    c.cut()
                if way != "sync":
                    c.sql("SELECT 1 / (side - side) FROM half WHERE pair = %s", pair)
        self._look(c, rng)

    def _look(self, c, rng):
        reader = c.at(rng.randrange(len(c.urls)))
        with reader.txn("read", end=None) as t:
            self.read_all(reader, t)

    def read_all(self, c, t):
        rows = c.sql("SELECT pair, count(*) FROM half GROUP BY pair")
        t.facts["saw"] = [pair for pair, _ in rows]
        t.expect("partial-commit", [pair for pair, count in rows if count != 2], [])

    check = staticmethod(check_set)
