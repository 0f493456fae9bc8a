"""A workload of large statements, whose record is replayed on DuckDB.

Each gateway has one writer, which alone changes a schema of its own. So the states of a schema form
one chain, and every answer is known. Readers at all gateways query all the schemas. A reader's
answers must all be those of one state that was current at some moment of its transaction."""

import datetime
import hashlib
import itertools
import os
import shutil
import threading
import time

import psycopg
from record import now
from workloads import Workload

SCALE = float(os.environ.get("TWIN_SCALE", 1))
SHAPES = os.environ.get("TWIN_SHAPES", "exchanging relaying spooling compiled").split()
DAY, DAYS, KEYS = int(20_000 * SCALE), 6, int(30_000 * SCALE)
LAYOUTS = [
    "DISTRIBUTED BY (g, id) ORDER BY (day)",
    "DISTRIBUTED BY (id) ORDER BY (day, id)",
    "DISTRIBUTED BY (g, id) OVER 3 WORKERS PER (g) ORDER BY (day)",
    "DISTRIBUTED BY (g) ORDER BY (id)",
    "DISTRIBUTED BY (g, id) ORDER BY (g, id)",
]
COLUMNS = "id, g, day, k, v, s, n"
TABLES = {
    "f": "id bigint, g int, day int, k int, v bigint, s text, n int",
    "d": "k int, w int, name text",
    "sm": "g int, label text, m int",
    "h": "id bigint, v bigint",
    "p": "a int, u int",
    "c": "b int, a int",
    "q": "x bigint",
}
KEYED = {
    "f": ", PRIMARY KEY (g, id)",
    "d": ", PRIMARY KEY (k)",
    "sm": ", PRIMARY KEY (g)",
    "p": ", PRIMARY KEY (a), UNIQUE (u)",
    "c": ", PRIMARY KEY (b), FOREIGN KEY (a) REFERENCES @p ON DELETE CASCADE",
    "q": ", serial_no bigserial",
}
VIEW = (
    "SELECT day, g, count(*) c, sum(v) sv, min(v) lo, max(k) hi, count(n) cn FROM @f GROUP BY 1, 2"
)
SUMMARY = "SELECT k % 1000 b, count(*) c, sum(v)::bigint sv FROM @f GROUP BY 1"
PRINT = """SELECT 'f', count(*), sum(id % 1009 * (v + 1) + day + k + g + length(s) + coalesce(n, 7))
    FROM @f
UNION ALL SELECT 'd', count(*), sum(k::bigint * w) FROM @d
UNION ALL SELECT 'sm', count(*), sum((g + 1) * m + length(label)) FROM @sm
UNION ALL SELECT 'h', count(*), sum(id % 1009 * (v + 1)) FROM @h
UNION ALL SELECT 'p', count(*), sum(a::bigint + u) FROM @p
UNION ALL SELECT 'c', count(*), sum(a::bigint + b) FROM @c
UNION ALL SELECT 'q', count(*), sum(x) FROM @q
UNION ALL SELECT 'mv', count(*), sum(b * c + sv) FROM @mv
UNION ALL SELECT 'pol', count(*), sum(lim + stamp) FROM @pol"""


def rows_of(day, first, last, salt):
    return (
        f"SELECT {day}::bigint * 1000000 + i id, (i % 50)::int g, {day} AS day, "
        f"((i::bigint * 7919 + {salt}) % {KEYS + 2000})::int k, (i::bigint * 31 + {salt}) % 1000 "
        f"v, "
        f"substr(md5((i + {salt})::text), 1, (4 + i % 24)::int) s, nullif(i % 11, 0)::int n "
        f"FROM generate_series({first}, {last}) t(i)"
    )


def fills():
    yield from (f"INSERT INTO @f {rows_of(day, 1, DAY, day)}" for day in range(1, DAYS + 1))
    yield f"INSERT INTO @d SELECT i, i % 97, 'n' || i FROM generate_series(1, {KEYS}) t(i)"
    yield "INSERT INTO @sm SELECT i, 'l' || (i % 7), 1 FROM generate_series(0, 49) t(i)"
    yield "INSERT INTO @p SELECT i, i FROM generate_series(1, 3000) t(i)"
    yield "INSERT INTO @c SELECT i, 1 + i % 3000 FROM generate_series(1, 9000) t(i)"
    yield "CREATE TABLE @pol (lim int, stamp bigint)"
    yield "INSERT INTO @pol VALUES (40, 0)"


def digest(rows, ordered=False):
    lines = ["\t".join("\\N" if x is None else str(x) for x in row) for row in rows]
    return digest_lines(lines, ordered)


def digest_lines(lines, ordered):
    lines = lines if ordered else sorted(lines)
    return [len(lines), hashlib.md5("\n".join(lines).encode()).hexdigest()[:12], lines[:9]]


def stream(r):
    """A query of many rows, and whether their order is fixed."""
    m = r.randint(3, 9) * max(1, int(SCALE))
    some = f"id % {m} = {r.randrange(m)}"
    return r.choice(
        [
            (f"SELECT id, v, s FROM @f~ f WHERE {some}", False),
            (f"SELECT g, n FROM @f~ f WHERE {some}", False),
            (f"SELECT id, v FROM @f~ f WHERE {some} ORDER BY v, id, g", True),
            (f"SELECT v FROM @f~ f WHERE {some} ORDER BY v DESC", True),
            (f"SELECT id, v, w FROM @f~ f LEFT JOIN @d~ d USING (k) WHERE {some}", False),
            (f"SELECT id, label, m FROM @f~ f JOIN @sm~ sm USING (g) WHERE {some}", False),
            (f"SELECT k, count(*), sum(v) FROM @f~ f WHERE {some} GROUP BY k", False),
            (f"SELECT id, rank() OVER (PARTITION BY k ORDER BY v) FROM @f~ f WHERE {some}", False),
            (f"SELECT k, row_number() OVER (PARTITION BY k) FROM @f~ f WHERE {some}", False),
            (f"SELECT v FROM @f~ f ORDER BY v LIMIT 15000 OFFSET {r.randrange(9000)}", True),
            (f"SELECT id, v - (SELECT max(w) FROM @d~ d) FROM @f~ f WHERE {some}", False),
            (
                f"SELECT v FROM @f~ f WHERE {some} UNION ALL SELECT w FROM @d~ d WHERE k < 9000",
                False,
            ),
        ]
    )


def query(r, past=False):
    """Its text, whether its order is fixed, and the oracle's text if that differs."""
    keys = ", ".join(str(r.randrange(KEYS)) for _ in range(r.choice((1, 3, 40))))
    g, v = r.randrange(50), r.randrange(1000)
    anywhen = [
        ("SELECT count(*), sum(v), min(id), max(id), count(n) FROM @f~ f", False),
        ("SELECT count(*) FROM @f~ f", False),
        (f"SELECT {COLUMNS} FROM @f~ f WHERE k IN ({keys})", False),
        (f"SELECT {COLUMNS} FROM @f~ f WHERE k IN ({keys})", False),
        (f"SELECT day, count(*), sum(v) FROM @f~ f WHERE g = {g} GROUP BY 1", False),
        ("SELECT day, count(*), sum(v), min(v), max(k) FROM @f~ f GROUP BY 1", False),
        ("SELECT label, sum(v * m), count(*) FROM @f~ f JOIN @sm~ sm USING (g) GROUP BY 1", False),
        ("SELECT label, sum(v), max(k) FROM @f~ f JOIN @sm~ sm USING (g) GROUP BY 1", False),
        ("SELECT w, count(*), sum(v) FROM @f~ f JOIN @d~ d USING (k) GROUP BY 1", False),
        (f"SELECT count(*), sum(v) FROM @f~ f JOIN @d~ d USING (k) WHERE w = {g}", False),
        ("SELECT count(*), count(id), count(w) FROM @f~ f FULL JOIN @d~ d ON f.k = d.k", False),
        ("SELECT count(*), sum(a.v - b.n) FROM @f~ a JOIN @f~ b ON a.k = b.k AND a.v = b.v", False),
        ("SELECT count(DISTINCT k), count(DISTINCT s), count(DISTINCT v) FROM @f~ f", False),
        ("SELECT n, count(DISTINCT k), sum(v) FROM @f~ f GROUP BY 1", False),
        (f"SELECT id, v FROM @f~ f ORDER BY v DESC, id, g LIMIT {r.choice((1, 10, 500))}", True),
        ("SELECT day, id FROM @f~ f ORDER BY day DESC, id DESC LIMIT 20", True),
        ("SELECT day, id FROM @f~ f ORDER BY day, id LIMIT 20", True),
        ("SELECT k, sum(v) FROM @f~ f GROUP BY k ORDER BY 2 DESC, 1 LIMIT 10", True),
        (
            f"SELECT count(*) FROM @d~ d WHERE NOT EXISTS (SELECT 1 FROM @f~ f "
            f"WHERE f.k = d.k AND v < {v})",
            False,
        ),
        ("SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY k) FROM @f~ f", False),
        ("SELECT day, n, sum(v) FROM @f~ f GROUP BY ROLLUP (day, n)", False),
        ("SELECT count(*) FROM (SELECT k FROM @f~ f EXCEPT SELECT k FROM @d~ d) x", False),
        (
            "SELECT count(*), sum(m) FROM @f~ f JOIN @sm~ sm "
            "ON f.v BETWEEN sm.g * 10 AND sm.g * 10 + 3",
            False,
        ),
        (
            "WITH r AS (SELECT g, id, v, random() x FROM @f~ f) SELECT count(*), sum(a.v) "
            "FROM r a JOIN r b USING (g, id) WHERE a.x = b.x",
            False,
            "SELECT count(*), sum(v) FROM f",
        ),
        (
            "SELECT sum(c), sum(sv) FROM (SELECT (random() * 50000)::int, count(*) c, sum(v) sv "
            "FROM @f~ f GROUP BY 1) x",
            False,
            "SELECT count(*), sum(v) FROM f",
        ),
        (
            "SELECT count(*), count(DISTINCT k) FROM (SELECT k FROM @d~ d LIMIT 9000) x",
            False,
        ),
    ]
    present = [
        (PRINT, False),
        (PRINT, False),
        ("SELECT * FROM @iv", False),
        ("SELECT g, sum(c), sum(sv), min(lo) FROM @iv GROUP BY 1", False),
        ("SELECT * FROM @mv", False),
        ("SELECT count(*), count(DISTINCT id), sum(v) FROM @h", False),
        ("SELECT count(*), count(u) FROM @c c LEFT JOIN @p p USING (a)", False),
        (
            "SELECT count(*), count(DISTINCT serial_no) FROM @q",
            False,
            "SELECT count(*), count(*) FROM q",
        ),
        (f"SELECT k, w FROM @d WHERE k IN ({keys})", False),
        (f"SELECT m FROM @sm WHERE g = {g}", False),
    ]
    return (*r.choice(anywhen + present * (not past)), None)[:3]


class Twin(Workload):
    per_gateway, pause, schemas = 2, 0.25, None

    def setup(self, c):
        c.create_user("clerk")
        for o in range(self.schemas or len(c.urls)):

            def must(text, o=o):
                c.must(text.replace("@", f"o{o}."))

            must(f"CREATE SCHEMA o{o}")
            for name, columns in TABLES.items():
                layout = LAYOUTS[o % len(LAYOUTS)] * (name == "f")
                must(f"CREATE TABLE @{name} ({columns}{KEYED.get(name, '')}) {layout}")
            for text in fills():
                must(text)
            must("CREATE INDEX by_k ON @f (k)")
            must(f"CREATE MATERIALIZED VIEW @iv WITH (incremental) AS {VIEW}")
            must(f"CREATE MATERIALIZED VIEW @mv AS {SUMMARY}")
            must(f"GRANT USAGE ON SCHEMA o{o} TO clerk")
            must("GRANT SELECT ON @d TO clerk")
            must("ALTER TABLE @d ENABLE ROW LEVEL SECURITY")
            must("CREATE POLICY few ON @d USING (w < 40)")

    def step(self, c, rng):
        if c.number < len(c.urls):
            c.memory.setdefault("me", Writer(c, rng, c.number, self.files)).write()
        else:
            Session(c, rng, rng.randrange(len(c.urls)), self.files).read()

    def read_all(self, c, t):
        t.facts["finals"] = [
            digest(c.sql(PRINT.replace("@", f"o{o}."))) for o in range(self.schemas or len(c.urls))
        ]

    def check(self, txns, final):
        import replay

        return replay.check(txns, final)


class Session:
    """Each step in the record is [kind, the oracle's text, the answer, whether it is ordered]."""

    names = itertools.count()

    def __init__(self, c, rng, owner, files):
        self.c, self.r, self.owner, self.files, self.as_of = c, rng, owner, files, ""

    def text(self, text):
        return text.replace("@", f"o{self.owner}.").replace("~", self.as_of)

    def sql(self, text):
        return self.c.sql(self.text(text))

    def begin(self, t):
        self.t, self.steps = t, []
        t.facts |= {"owner": self.owner, "steps": self.steps}

    def note(self, kind, oracle="", answer=None, ordered=False):
        self.steps.append([kind, oracle.replace("@", "").replace("~", ""), answer, ordered])
        return self.steps[-1]

    def ask(self, text, ordered=False, oracle=None):
        self.note("query", oracle or text, digest(self.sql(text), ordered), ordered)

    def settings(self):
        if SHAPES and self.r.random() < 0.25:
            self.sql(f"SET LOCAL force_plan_shape = {self.r.choice(SHAPES)}")
        if self.r.random() < 0.5:
            self.sql(f"SET LOCAL use_incremental_views = {self.r.choice(('always', 'off'))}")

    def declare(self, hold=""):
        (text, ordered), name = stream(self.r), f"c{next(self.names)}"
        self.sql(f"DECLARE {name} CURSOR {hold} FOR {text}")
        return name, self.note("query", text, None, ordered)

    def drain(self, name, step, between=lambda: None):
        rows, pause, size = [], self.r.choice((0, 0.1, 0.6)), self.r.choice((1, 100, 3000))
        while page := self.sql(f"FETCH {size} FROM {name}"):
            rows += page
            size = self.r.choice((2000, 6000))
            between()
            time.sleep(self.r.uniform(0, pause))
        step[2] = digest(rows, step[3])
        self.sql(f"CLOSE {name}")

    def copy_out(self):
        (text, ordered), c = stream(self.r), self.c
        c._begin()
        statement = self.text(f"COPY ({text}) TO STDOUT")
        with c._recording(statement, ()), c.connection.cursor().copy(statement) as out:
            data = b"".join(map(bytes, out))
        self.note("query", text, digest_lines(data.decode().splitlines(), ordered), ordered)

    def folder(self):
        return self.files / f"{self.c.number}-{next(self.names)}"

    def export(self):
        (text, ordered), folder = stream(self.r), self.folder()
        try:
            self.sql(f"COPY ({text}) TO '{folder}/' (FORMAT text)")
            paths = sorted(p for p in folder.glob("*") if p.name[0] not in "._")
            lines = [line for path in paths for line in path.read_text().splitlines()]
            self.t.expect("wrong-row-count", self.c.count, len(lines))
            self.note("query", text, digest_lines(lines, ordered), ordered)
        finally:
            shutil.rmtree(folder, ignore_errors=True)

    def look(self):
        x = self.r.random()
        if x < 0.1 and self.c.end:
            self.drain(*self.declare())
        elif x < 0.14:
            self.copy_out()
        elif x < 0.2:
            self.export()
        else:
            self.ask(*query(self.r, bool(self.as_of)))

    def read(self):
        c, r, x = self.c, self.r, self.r.random()
        since = c.memory.setdefault("since", now())
        if x < 0.08:
            return self.read_as_clerk()
        with c.txn("as of" if x < 0.25 else "read", r.choice((None, "COMMIT"))) as t:
            self.begin(t)
            if t.kind == "as of":
                at = t.facts["as of"] = round(r.uniform(max(since, now() - 30), now()), 6)
                at = datetime.datetime.fromtimestamp(at, datetime.UTC)
                self.as_of = f" FOR SYSTEM_TIME AS OF '{at}'"
            if c.end:
                self.settings()
            for _ in range(r.randint(1, 4) if c.end else 1):
                self.look()

    def read_as_clerk(self):
        """The table `pol` has the policy's limit, which is negative while the grant is revoked."""
        c = self.c.at(self.c.gateway, "clerk")
        oracle = (
            "SELECT CASE WHEN lim < 0 THEN -1 ELSE (SELECT count(*) FROM d WHERE w < lim) END "
            "FROM pol"
        )
        with c.txn("clerk", None) as t:
            self.begin(t)
            try:
                rows = c.sql(self.text("SELECT count(*) FROM @d WHERE k > %s"), -1)
            except psycopg.errors.InsufficientPrivilege:
                rows = [(-1,)]
            self.note("query", oracle, digest(rows))


class Writer(Session):
    numbers = itertools.count(10_001)
    COMPOUNDS = (
        "truncate swap layout type index column view refresh files files policy policy temporary"
    )

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.day, self.days, self.in_doubt, self.fresh = DAYS, [*range(1, DAYS + 1)], False, 10_000

    def change(self, text, *oracle):
        """The last of the oracle's statements must change as many rows."""
        steps = [self.note("change", statement) for statement in oracle or [text]]
        self.sql(text)
        steps[-1][2] = self.c.count

    def define(self, text, *oracle):
        self.sql(text)
        for statement in oracle:
            self.note("change", statement)

    def write(self):
        c, r = self.c, self.r
        if self.in_doubt:
            with c.txn("resolve") as t:
                self.begin(t)
                self.sql(f"LOCK TABLE {', '.join('@' + it for it in [*TABLES, 'pol'])}")
                self.ask(PRINT)
            self.in_doubt = t.outcome != "ok"
            return
        end, days, held = (
            r.choice((None, None, "COMMIT", "COMMIT", "COMMIT", "ROLLBACK")),
            [*self.days],
            None,
        )
        interrupted = r.random() < 0.15 and c.connection
        timer = threading.Timer(
            r.uniform(0, r.choice((0.02, 0.2, 2))), r.choice((c.cancel, c.cancel, c.cut))
        )
        with c.txn("write", end, ["57014", "40003", "broken"] * bool(interrupted)) as t:
            self.begin(t)
            if interrupted:
                timer.start()
            if end:
                self.settings()
                for _ in range(r.randint(1, 5)):
                    self.act()
                if end == "COMMIT" and not interrupted and r.random() < 0.06:
                    held = self.declare("WITH HOLD")
                    self.simple()
            else:
                self.simple()
        if interrupted:
            timer.cancel()
            timer.join()
            c.close()  # A late cancel must not strike the next transaction.
        self.in_doubt = t.outcome == "unknown"
        self.days = self.days if t.outcome == "ok" else days
        if held and t.outcome == "ok":
            with c.txn("held", None) as after:
                step = [*held[1]]
                after.facts |= {
                    "held": [t.t0, [it is held[1] for it in self.steps].index(True), step]
                }
                self.drain(held[0], step)

    def act(self, depth=0):
        x = self.r.random()
        if x < 0.48:
            self.simple()
        elif x < 0.68:
            self.look()
        elif x < 0.8 and depth < 2:
            self.savepoint(depth)
        elif x < 0.85:
            budget = [self.simple, self.undone] * 2
            self.r.shuffle(budget)
            cursor = self.declare()
            if self.r.random() < 0.3:
                self.simple()
            self.drain(*cursor, lambda: budget and budget.pop()())
        else:
            self.compound()

    def undone(self):
        self.savepoint(2)

    def savepoint(self, depth):
        r, name = self.r, f"s{next(self.names)}"
        self.sql(f"SAVEPOINT {name}")
        self.note("savepoint", name)
        days = [*self.days]
        for _ in range(r.randint(1, 2)):
            self.act(depth + 1) if depth < 2 else self.simple()
        x = r.random()
        if x < 0.25:
            return self.sql(f"RELEASE {name}")
        if x < 0.6:
            text, code = r.choice(
                [
                    (f"UPDATE @d SET w = 5 + 1 / (k % 3000 - {r.randrange(3000)})", "22012"),
                    (
                        "INSERT INTO @d SELECT -(i % 19990) - 1, 1, '' "
                        "FROM generate_series(1, 20000) i",
                        "23505",
                    ),
                    ("INSERT INTO @c SELECT -i, -5 FROM generate_series(1, 3000) i", "23503"),
                    ("UPDATE @f SET v = v + 100000", "57014"),
                ]
            )
            try:
                if code == "57014":
                    self.sql(f"SET LOCAL statement_timeout = {r.randint(5, 120)}")
                self.sql(text)
                self.t.expect("constraint-broken", code in ("57014", "22012"), True)
            except psycopg.Error as error:
                if error.sqlstate != code:
                    raise
        self.sql(f"ROLLBACK TO {name}")
        self.note("rollback to", name)
        self.days = days

    def new_day(self):
        self.day += 1
        self.days.append(self.day)
        return self.day

    def simple(self):
        """One statement that changes rows."""
        r = self.r
        day, salt, m = r.choice(self.days), r.randrange(10**6), r.choice((2, 5, 20, 300))
        some, k, g = f"id % {m} = {r.randrange(m)}", r.randrange(1, KEYS), r.randrange(50)
        i = r.randint(1, 200)
        row = f"g = {i % 50} AND id = {day * 1000000 + i}"
        kind = r.choice(
            "load load copy update update join merge upsert rekey move delete returning index "
            "add add set drop values small small dimension heap trim serial family cascade "
            "cte".split()
        )
        if kind in ("load", "copy") and len(self.days) > DAYS:
            self.days = self.days[r.randint(1, 2) :]
            return self.change(f"DELETE FROM @f WHERE day < {self.days[0]}")
        if kind == "load":
            self.change(
                f"INSERT INTO @f ({COLUMNS}) "
                f"{rows_of(self.new_day(), 1, r.randint(DAY // 2, DAY * 2), salt)}"
            )
        elif kind == "copy":
            day, count = self.new_day(), r.choice((500, 2500, 20000))
            lines = [
                f"{day * 1000000 + i}\t{i % 50}\t{day}\t{i}\t{i % 777}\tc{i}\t\\N\n"
                for i in range(1, count + 1)
            ]
            values = f"{day}::bigint * 1000000 + i, i % 50, {day}, i, i % 777, 'c' || i, NULL"
            self.note(
                "change", f"INSERT INTO f SELECT {values} FROM generate_series(1, {count}) t(i)"
            )
            self.c.copy(self.text(f"COPY @f ({COLUMNS}) FROM STDIN"), lines)
        elif kind == "update":
            where = r.choice(
                (some, f"day = {day}", f"g = {g}", f"day = {day} AND {some}", f"v < {g}")
            )
            self.change(
                f"UPDATE @f SET v = (v * 3 + {salt}) % 1000, k = (k + {i % 2}) % {KEYS + 2000} "
                f"WHERE {where}"
            )
        elif kind == "join":
            self.change(
                r.choice(
                    (
                        f"UPDATE @f f SET v = (v + w) % 1000 FROM @d d "
                        f"WHERE d.k = f.k AND w % {m} = 1",
                        f"UPDATE @d d SET w = (w + x.c) % 97 FROM (SELECT k, count(*) c FROM @f "
                        f"WHERE {some} GROUP BY k) x WHERE x.k = d.k",
                        f"DELETE FROM @f f USING @d d WHERE d.k = f.k AND w = {g}",
                    )
                )
            )
        elif kind in ("merge", "upsert"):
            first = r.randint(1, DAY)
            source = rows_of(day, first, first + r.choice((50, 3000, DAY // 2)), salt)
            merge = f"MERGE INTO @f f USING ({source}) x ON f.id = x.id AND f.g = x.g "
            arms = (
                "WHEN MATCHED THEN UPDATE SET v = (f.v + x.v) % 1000, s = x.s "
                f"WHEN NOT MATCHED THEN INSERT ({COLUMNS}) "
                f"VALUES (x.id, x.g, x.day, x.k, x.v, x.s, x.n)"
            )
            if kind == "merge":
                self.change(f"{merge}WHEN MATCHED AND f.v % 5 = 0 THEN DELETE {arms}")
            else:
                self.change(
                    f"INSERT INTO @f AS f ({COLUMNS}) {source} ON CONFLICT (g, id) "
                    "DO UPDATE SET v = (f.v + excluded.v) % 1000, s = excluded.s",
                    merge + arms,
                )
        elif kind == "rekey":
            self.fresh = next(self.numbers)
            self.change(
                f"UPDATE @f SET id = id % 1000000 + {self.fresh}000000 "
                f"WHERE id / 1000000 = {day} AND {some}",
                f"UPDATE f SET id = id % 1000000 + {self.fresh}000000 "
                f"WHERE id // 1000000 = {day} AND {some}",
            )
        elif kind == "move":
            self.change(f"UPDATE @f SET day = {r.choice(self.days)} WHERE day = {day} AND g = {g}")
        elif kind == "delete":
            self.change(f"DELETE FROM @f WHERE day = {day} AND {some} AND v < 400")
        elif kind == "returning":
            text = r.choice(
                (
                    f"UPDATE @f SET v = (v + 1) % 1000 WHERE day = {day} AND {some} "
                    f"RETURNING id, v",
                    f"DELETE FROM @f WHERE v = {salt % 1000} RETURNING id, s",
                )
            )
            step = self.note("returning", text)
            step[2] = digest(self.sql(text))
        elif kind == "index":
            self.change(
                f"UPDATE @f SET k = {k} WHERE k IN ({r.randrange(KEYS)}, {r.randrange(KEYS)})"
            )
        elif kind == "add":
            self.change(f"UPDATE @f SET v = v + {g} WHERE {row}")
        elif kind == "set":
            self.change(f"UPDATE @f SET s = 'x{salt}', k = {k}, n = NULL WHERE {row}")
        elif kind == "drop":
            self.change(f"DELETE FROM @f WHERE {row}")
        elif kind == "values":
            ids = r.sample(range(1, 400), r.choice((1, 5, 200)))
            values = ", ".join(
                f"({day * 1000000 + i}, {i % 50}, {day}, {k}, {g}, 'v', 1)" for i in ids
            )
            self.change(
                f"INSERT INTO @f AS f ({COLUMNS}) VALUES {values} "
                f"ON CONFLICT (g, id) DO UPDATE SET v = f.v + excluded.v",
                f"MERGE INTO f USING (VALUES {values}) x({COLUMNS}) ON f.id = x.id AND f.g = x.g "
                "WHEN MATCHED THEN UPDATE SET v = f.v + x.v WHEN NOT MATCHED THEN INSERT "
                "VALUES (x.id, x.g, x.day, x.k, x.v, x.s, x.n)",
            )
        elif kind == "small":
            self.change(
                r.choice(
                    (
                        f"UPDATE @sm SET m = m + 1 WHERE g = {g}",
                        f"UPDATE @sm SET m = m + 1, label = 'l{salt % 12}' WHERE g % 9 = {g % 9}",
                    )
                )
            )
        elif kind == "dimension":
            self.change(
                f"UPDATE @d SET w = (w + {i}) % 97 "
                f"WHERE k BETWEEN {k} AND {k + r.choice((0, 100, 9000))}"
            )
        elif kind == "heap":
            plain = f"INSERT INTO @h SELECT id, v FROM @f WHERE day = {day} AND {some}"
            self.change(
                r.choice(
                    (
                        plain,
                        f"INSERT INTO @h SELECT id, v "
                        f"FROM (SELECT id, v, row_number() OVER (PARTITION BY "
                        f"(random() * 999)::int) x FROM @f WHERE day = {day} AND {some}) y "
                        f"WHERE x > 0",
                    )
                ),
                plain,
            )
        elif kind == "trim":
            self.change(
                r.choice(
                    (
                        f"DELETE FROM @h WHERE id % 2 = {g % 2}",
                        f"DELETE FROM @q WHERE x % 2 = {g % 2}",
                        f"UPDATE @h SET v = v + 1 WHERE {some}",
                    )
                )
            )
        elif kind == "serial":
            self.change(
                r.choice(
                    (
                        f"INSERT INTO @q (x) SELECT v FROM @f WHERE day = {day} AND {some}",
                        f"INSERT INTO @q (x) VALUES ({salt}), (1)",
                    )
                )
            )
        elif kind == "family":
            self.fresh = next(self.numbers)
            self.change(
                r.choice(
                    (
                        f"INSERT INTO @p SELECT i, i + {self.fresh * 3000} "
                        f"FROM generate_series(1, 3000) t(i) WHERE i NOT IN (SELECT a FROM @p)",
                        f"INSERT INTO @c SELECT a + {self.fresh * 3000}, a FROM @p",
                        f"UPDATE @p SET u = a + {self.fresh * 3000} WHERE a % {m} = 1",
                    )
                )
            )
        elif kind == "cascade":
            where = f"WHERE a % {m} = {r.randrange(m)}"
            self.change(
                f"DELETE FROM @p {where}", f"DELETE FROM c {where}", f"DELETE FROM p {where}"
            )
        elif kind == "cte":
            where = f"WHERE day = {day} AND {some} AND v > 700"
            self.change(
                f"WITH gone AS (DELETE FROM @f {where} RETURNING id, v) INSERT INTO @h SELECT * "
                f"FROM gone",
                f"INSERT INTO h SELECT id, v FROM f {where}",
                f"DELETE FROM f {where}",
            )

    def compound(self):
        r, day = self.r, self.r.choice(self.days)
        rows = f"SELECT id, v FROM @f WHERE day = {day}"
        kind = r.choice(self.COMPOUNDS.split())
        if kind == "truncate":
            self.define("TRUNCATE @h", "DELETE FROM h")
            self.change(f"INSERT INTO @h {rows}")
        elif kind == "swap":
            self.change(f"CREATE TABLE @h2 AS {rows}", "DELETE FROM h", f"INSERT INTO h {rows}")
            self.define("DROP TABLE @h")
            self.define("ALTER TABLE @h2 RENAME TO h")
        elif kind == "layout":
            self.define(f"ALTER TABLE @f SET {r.choice(LAYOUTS)}")
        elif kind == "type":
            self.define(
                f"ALTER TABLE @h ALTER v TYPE {r.choice(('int', 'bigint'))} USING v + 1",
                "UPDATE h SET v = v + 1",
            )
        elif kind == "index":
            self.define("DROP INDEX @by_k")
            self.define("CREATE INDEX by_k ON @f (k)")
        elif kind == "column":
            self.define("ALTER TABLE @f ADD extra int DEFAULT 3")
            self.change(
                f"UPDATE @f SET v = v + extra, extra = 0 WHERE day = {day} AND g < 9",
                f"UPDATE f SET v = v + 3 WHERE day = {day} AND g < 9",
            )
            self.define("ALTER TABLE @f DROP extra")
        elif kind == "view":
            self.define("DROP MATERIALIZED VIEW @iv")
            self.define(f"CREATE MATERIALIZED VIEW @iv WITH (incremental) AS {VIEW}")
        elif kind == "refresh":
            self.define(
                "REFRESH MATERIALIZED VIEW @mv", "DELETE FROM mv", f"INSERT INTO mv {SUMMARY}"
            )
            self.change("UPDATE @pol SET stamp = stamp + 1000")
        elif kind == "files":
            folder, form = self.folder(), r.choice(("parquet", "csv", "binary"))
            try:
                self.sql(f"COPY ({rows}) TO '{folder}/' (FORMAT {form})")
                if self.c.count:
                    self.define("CREATE TABLE @landing (id bigint, v bigint)")
                    self.change(
                        f"COPY @landing FROM '{folder}/' (FORMAT {form})",
                        f"SELECT count(*) FROM ({rows})",
                    )
                    self.change("INSERT INTO @h TABLE @landing", f"INSERT INTO h {rows}")
                    self.define("DROP TABLE @landing")
                    if form != "binary":
                        self.change(
                            f"COPY @h FROM '{folder}/' (FORMAT {form})", f"INSERT INTO h {rows}"
                        )
            finally:
                shutil.rmtree(folder, ignore_errors=True)
        elif kind == "policy":
            limit = r.randint(-30, 97)
            self.define(f"ALTER POLICY few ON @d USING (w < {limit})")
            self.define(
                "REVOKE SELECT ON @d FROM clerk" if limit < 0 else "GRANT SELECT ON @d TO clerk"
            )
            self.change(f"UPDATE @pol SET lim = {limit}, stamp = stamp + 1000")
        elif kind == "temporary":
            self.change(f"CREATE TEMP TABLE scratch AS {rows}", f"SELECT count(*) FROM ({rows})")
            self.sql("UPDATE scratch SET v = v + 2")
            self.change(
                "INSERT INTO @h TABLE scratch", f"INSERT INTO h SELECT id, v + 2 FROM ({rows})"
            )
            self.define("DROP TABLE scratch")


class Rivals(Twin, Workload):
    """Three writers share each schema. They take turns only to commit, so the serial order is
    known, and each committed transaction must have had the answers that it has in that order.
    All of them write the table `tick`, so none can be backdated."""

    per_gateway, pause, schemas, WRITERS = 2, 0.12, 2, 6

    def setup(self, c):
        super().setup(c)
        c.must("CREATE TABLE tick (k int PRIMARY KEY, n bigint)")
        c.must(f"INSERT INTO tick SELECT k, 0 FROM generate_series(0, {self.WRITERS}) k")
        self.shared = [{"turn": threading.Lock(), "day": DAYS} for _ in range(self.schemas)]

    def step(self, c, rng):
        if c.number < self.WRITERS:
            owner = c.number % self.schemas
            c.memory.setdefault("me", Rival(c, rng, owner, self.files)).write(self.shared[owner])
        else:
            Session(c, rng, rng.randrange(self.schemas), self.files).read()
            time.sleep(0.5)

    def check(self, txns, final):
        import replay

        begun = {(t.client, t.t0): t for t in txns}
        for asking in txns:
            if asking.kind == "verdict" and asking.outcome == "ok":
                client, t0, committed = asking.facts["verdict"]
                begun[client, t0].outcome, begun[client, t0].t1 = (
                    "ok" if committed else "fail",
                    asking.t1,
                )
        kept = [t for t in txns if t.kind != "write" or t.outcome == "ok"]
        return replay.check(kept, final, lambda t: t.t_commit or t.t0)


class Rival(Writer):
    COMPOUNDS = "truncate swap type index files files temporary temporary"

    def new_day(self):
        self.shared["day"] = day = self.shared["day"] + 1
        self.days.append(day)
        return day

    def look(self):
        """Mostly narrow queries, which a transaction can survive."""
        r, day = self.r, self.r.choice(self.days)
        g, k, v = r.randrange(50), r.randrange(KEYS), r.randrange(1000)
        if r.random() < 0.25:
            return super().look()
        self.ask(
            r.choice(
                (
                    f"SELECT count(*), sum(v), sum(k) FROM @f WHERE day = {day}",
                    f"SELECT count(*) FROM @f WHERE day = {day}",
                    f"SELECT count(*), sum(v) FROM @f WHERE day = {day} AND g = {g}",
                    f"SELECT id, k FROM @f WHERE v = {v}",
                    f"SELECT id, v FROM @f WHERE k IN ({k}, {k // 2}, {k // 3})",
                    f"SELECT id, v FROM @f "
                    f"WHERE k BETWEEN {k} AND {k + 30} OR n IS NULL AND v = {v}",
                    f"SELECT id, v FROM @f WHERE s LIKE '{k % 4096:03x}%'".replace("%", "____"),
                    f"SELECT * FROM @iv WHERE day = {day}",
                    f"SELECT id, v, w FROM @f f JOIN @d d USING (k) "
                    f"WHERE d.k BETWEEN {k} AND {k + 20}",
                    f"SELECT count(*), sum(v) FROM @f f JOIN @d d USING (k) "
                    f"WHERE w = {g} AND day = {day}",
                    f"SELECT sum(v * m) FROM @f f JOIN @sm sm USING (g) "
                    f"WHERE label = 'l{g % 12}' AND day = {day}",
                    f"SELECT sum(w) FROM @d WHERE k IN (SELECT k FROM @f "
                    f"WHERE day = {day} AND v = {v})",
                    "SELECT max(day), min(day), max(id) FROM @f",
                    "SELECT day, id FROM @f ORDER BY day DESC, id DESC LIMIT 3",
                    "SELECT count(*), sum(v) FROM @h",
                    "SELECT count(*) FROM @h",
                    "SELECT count(*) FROM @q",
                    "SELECT sum(m) FROM @sm",
                    f"SELECT count(*) FROM @c WHERE a = {k % 3000}",
                    f"SELECT u FROM @p WHERE a = {k % 3000}",
                    f"SELECT w FROM @d WHERE k = {k}",
                    f"SELECT v, k FROM @f WHERE g = {g} AND id = {day * 1000000 + g}",
                )
            )
        )

    def write(self, shared):
        c, r, self.shared, has_turn = self.c, self.r, shared, False
        self.days, token = [*shared.get("days", range(1, DAYS + 1))], next(self.numbers)
        tick, early = f"UPDATE tick SET n = {token} WHERE k = {c.number}", r.random() < 0.3
        try:
            with c.txn("write", allowed=["40001", "40P01", "23505"]) as t:
                self.begin(t)
                self.settings()
                if early:
                    c.sql(tick)
                for _ in range(r.randint(1, 3)):
                    r.choices((self.simple, self.look, self.undone, self.compound), (10, 7, 2, 1))[
                        0
                    ]()
                if not early:
                    c.sql(tick)
                has_turn = shared["turn"].acquire(timeout=3)
                c.end = "COMMIT" if has_turn else "ROLLBACK"
            in_doubt = t.outcome == "unknown"
            while in_doubt:
                other = c.at(r.randrange(len(c.urls)))
                with other.txn("verdict", allowed=["40001"]) as asking:
                    rows = other.sql(f"SELECT n FROM tick WHERE k = {c.number} FOR UPDATE")
                    asking.facts["verdict"] = [t.client, t.t0, rows == [(token,)]]
                in_doubt = asking.outcome != "ok"
                time.sleep(0.2 * in_doubt)
            if t.outcome == "ok":
                known = shared.get("days", self.days)
                shared["days"] = sorted(
                    it for it in {*known, *self.days} if it >= max(known[0], self.days[0])
                )
        finally:
            if has_turn:
                shared["turn"].release()
