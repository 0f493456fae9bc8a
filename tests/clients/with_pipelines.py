"""with_pipelines.py URL SEEDS: prints every answer to random transactions that arrive whole.

The transcript must be the same on PostgreSQL. The statements are those that a gateway sends to its
slices together, among others that end such a run, and many of them fail or find no row.
"""

import random
import re
import sys

from wire import FLUSH, SYNC, Wire, bind, describe, execute, only, parse, query

URL, SEEDS = sys.argv[1], range(int(sys.argv[2]))
TRANSACTIONS = 40
SCHEMA = """
DROP TABLE IF EXISTS line, stock, ticket, note, tagged, child, tree, guarded, fresh;
CREATE TABLE line (k int PRIMARY KEY, v int NOT NULL CHECK (v < 100));
CREATE TABLE stock (k int PRIMARY KEY, n smallint CHECK (n >= 0), m int);
CREATE TABLE ticket (id serial, k int PRIMARY KEY, v int CHECK (v < 100));
CREATE TABLE note (k int, said text);
CREATE TABLE tagged (k int PRIMARY KEY, tag int UNIQUE);
CREATE TABLE child (k int PRIMARY KEY, parent int REFERENCES stock, v int);
CREATE TABLE tree (k int PRIMARY KEY, parent int REFERENCES tree);
INSERT INTO tree SELECT k, NULL FROM generate_series(0, 5) k;
CREATE TABLE guarded (k int PRIMARY KEY, v int);
ALTER TABLE guarded ENABLE ROW LEVEL SECURITY;
CREATE POLICY small ON guarded USING (k % 7 <> 0) WITH CHECK (v < 6);
GRANT ALL ON line, stock, ticket, note, tagged, child, tree, guarded TO till;
GRANT ALL ON SEQUENCE ticket_id_seq TO till;
INSERT INTO guarded SELECT k, 2 FROM generate_series(1, 30) k;
INSERT INTO stock SELECT k, 30, 0 FROM generate_series(1, 30) k;
INSERT INTO stock VALUES (0, NULL, 0), (31, 32767, 0), (32, 32767, 0), (33, 32765, 0), (99, 5, 0);
"""
TABLES = ["line", "stock", "ticket", "note", "tagged", "child", "tree", "guarded"]
CONTENTS = [f"SELECT * FROM {it} ORDER BY 1, 2" for it in TABLES]
# Another session keeps a row locked and a key taken, so that a statement may time out midway.
IN_THE_WAY = "BEGIN; UPDATE stock SET n = 6 WHERE k = 99; INSERT INTO line VALUES (-1, 0)"
WAITING = ["UPDATE stock SET n = n + 1 WHERE k = 99", "INSERT INTO line VALUES (-1, 0)"]

# Each placeholder stands for a new value of its kind: a key, a stock key, or an amount.
INSERTS = [
    "INSERT INTO line VALUES ({k}, {v})",
    "INSERT INTO line VALUES ({k}, {v}), ({k}, 1), ({k}, 2)",
    "INSERT INTO line VALUES ({k}, {v}), ({k}, 3) ON CONFLICT DO NOTHING",
    "INSERT INTO line VALUES ({s}, {v}) ON CONFLICT DO NOTHING",
    "INSERT INTO ticket (k, v) VALUES ({k}, {v})",
    "INSERT INTO ticket (k, v) VALUES ({s}, {v}) ON CONFLICT DO NOTHING",
    "INSERT INTO ticket (k, v) VALUES ({k}, {v}) RETURNING *",
    "INSERT INTO line VALUES ({k}, {v}), ({k}, 1) RETURNING v AS amount, line.k",
    "INSERT INTO tagged VALUES ({k}, {k}) RETURNING tag",
    "INSERT INTO guarded VALUES ({k}, {v}) RETURNING k",
    "INSERT INTO note VALUES ({s}, 'x') RETURNING said, k",
    "INSERT INTO child VALUES ({k}, {s}::int % 35, 0)",
    "INSERT INTO child VALUES ({k}, {v}, {v})",
    "INSERT INTO tagged VALUES ({k}, {k})",
    "INSERT INTO tree VALUES ({k}, {k}::int % 3 + {v})",
    "INSERT INTO guarded VALUES ({k}, {v})",
    "INSERT INTO note VALUES ({s}, current_setting('application_name'))",
]
ADDITIONS = [
    "UPDATE stock SET n = n + {v} WHERE k = {s}",
    "UPDATE stock SET n = n - {v} WHERE k = {s}",
    "UPDATE stock SET n = n - 9 WHERE k = {s} AND n >= 9",
    "UPDATE stock SET m = m + {v} WHERE k IN ({s}, {s}, {s})",
    "UPDATE line SET v = v + {v} WHERE k = {s}",
    "UPDATE guarded SET v = v + {v} WHERE k = {s}",
    "INSERT INTO stock VALUES ({s}, 1, {v}) ON CONFLICT (k) DO UPDATE SET m = stock.m + excluded.m",
]
OTHERS = [
    "UPDATE stock SET m = {v} WHERE k = {s}",
    "UPDATE stock SET m = m + 1 WHERE k < {s}",
    "DELETE FROM line WHERE k = {s}",
    "SELECT n, m FROM stock WHERE k = {s}",
    "SELECT count(*), sum(v) FROM line WHERE k >= 0",
    "SELECT currval('ticket_id_seq')",
    "INSERT INTO ticket (k, v) VALUES ({k}, 1) RETURNING id",
    "INSERT INTO note SELECT max(id), 'latest' FROM ticket",
    "INSERT INTO note VALUES (1, set_config('application_name', 'till ' || {s}::int, true))",
    "INSERT INTO tagged VALUES ({k}, {s})",
    "INSERT INTO missing VALUES ({k})",
    "SAVEPOINT a",
    "ROLLBACK TO a",
    "COMMIT",
]


class Client:
    def __init__(self, seed):
        self.random, self.wire = random.Random(seed), Wire(URL, 120, application_name="till")
        self.names, self.last_key, self.risk, self.zone = {}, 100, 0.0, None

    def value(self, kind):
        is_risky = self.random.random() < self.risk
        if kind == "s":
            return str(self.random.randrange(38))
        if kind == "v":
            risky = self.random.choice(["100", "40", None, "x"])
            return risky if is_risky else str(self.random.randrange(4))
        self.last_key += 1
        return str(self.last_key - (self.random.randrange(1, 30) if is_risky else 0))

    def statements(self):
        """Runs of one statement, as a batch has, each with its values."""
        self.risk = self.random.choice([0, 0, 0.01, 0.05])
        kinds = self.random.choice([[INSERTS], [INSERTS, ADDITIONS], [INSERTS, ADDITIONS, OTHERS]])
        for _ in range(self.random.randint(1, 6)):
            text = self.random.choice(self.random.choice(kinds))
            times = self.random.choice([1, 1, 1, 2, 3, 12]) if "{" in text else 1
            for _ in range(times):
                yield text, [self.value(kind) for kind in re.findall("{(.)}", text)]
        if self.random.random() < 0.04:
            yield self.random.choice(WAITING), []
            yield INSERTS[0], [self.value("k"), "1"]

    def as_text(self, statements):
        def literal(value):
            return "NULL" if value is None else value if value.isdigit() else f"'{value}'"

        texts = (re.sub("{.}", "{}", it).format(*map(literal, values)) for it, values in statements)
        return [query("; ".join(texts))]

    def as_pipeline(self, statements):
        messages, unnamed, is_named = [], None, self.random.random() < 0.6
        syncs_each = self.random.random() < 0.3
        for text, values in statements:
            numbers = (f"${nth + 1}" for nth in range(len(values)))
            text = re.sub("{.}", "{}", text).format(*numbers)
            name = self.names.get(text, "") if is_named else ""
            if is_named and not name and self.random.random() < 0.5:
                name = f"s{len(self.names)}"
                # After an error it is never parsed, and later uses of the name must fail.
                self.names[text] = name
                messages.append(parse(text, name))
            elif not name and text != unnamed:
                unnamed = text
                messages.append(parse(text))
            portal = "p" + str(len(messages)) if self.random.random() < 0.02 else ""
            messages.append(bind(values, name, portal))
            is_described = self.random.randrange(2)
            messages += [describe(portal)] * is_described + [execute(portal)]
            messages += [describe(portal)] * (not is_described and "RETURNING" in text)
            messages += [FLUSH] * (self.random.random() < 0.02)
            messages += [SYNC] * syncs_each
        return messages if syncs_each else [*messages, SYNC]

    def show(self, what, messages):
        syncs = messages.count(SYNC)
        if self.random.random() < 0.2:
            for message in messages[:-1]:
                self.wire.send(message)
            messages = messages[-1:]
        answers = self.wire.ask(*messages)
        for _ in range(syncs - 1):
            answers += self.wire.ask()
        assert all(columns for kind, columns in answers if kind == "T"), (what, answers)
        # Values are compared by the rows themselves, and plans may fail at different steps.
        print(what, "->", [it for it in answers if it[0] in "CDEZ!1"])
        # After an error PostgreSQL restores the zone sooner, so only a sound block is compared.
        for kind, gist in answers:
            if kind == "S" and gist.startswith(b"TimeZone"):
                self.zone = gist if b"GMT-" in gist else None
            elif (kind, gist) == ("Z", "T"):
                print("told", self.zone)
        return answers

    def send(self, statements):
        form = self.random.choice([self.as_text, self.as_pipeline, self.as_pipeline])
        answers = self.show((form.__name__, statements), form(statements))
        if form == self.as_pipeline and only("E", answers):
            # This tells which statement is the unnamed one now.
            if self.show("unnamed", [bind(["0"] * 9), SYNC])[0] == ("E", "08P01"):
                print(self.wire.fields["M"])
        return answers[-1][1]

    def transaction(self):
        before = self.random.choice(
            [
                [],
                ["BEGIN"],
                ["BEGIN"],
                ["BEGIN", "SAVEPOINT a"],
                ["BEGIN", "SELECT count(*) FROM note"],
                ["BEGIN", f"SET TimeZone = 'Etc/GMT-{self.random.randint(1, 9)}'"],
                ["BEGIN", "CREATE TABLE fresh (k int)", "DROP TABLE fresh"],
            ]
        )
        ending = [(self.random.choice(["COMMIT"] * 5 + ["ROLLBACK"]), [])]
        is_whole = before and self.random.random() < 0.5
        status = self.send(
            [(it, []) for it in before] + [*self.statements()] + ending * bool(is_whole)
        )
        if status == "E" and self.random.random() < 0.7:
            status = self.show("back", [query("ROLLBACK TO a")])[-1][1]
        if status != "I" and self.send([*self.statements(), *ending]) != "I":
            self.show("end", [query("ROLLBACK")])


assert only("E", Wire(URL).ask(query("CREATE ROLE till; GRANT ALL ON SCHEMA public TO till"))) == []
for seed in SEEDS:
    print("seed", seed)
    client, other = Client(seed), Wire(URL, 120)
    assert only("E", client.wire.ask(query(SCHEMA + "SET lock_timeout = 200"))) == []
    assert only("E", other.ask(query(IN_THE_WAY))) == []
    if seed % 2:
        assert only("E", client.wire.ask(query("SET ROLE till"))) == []
    for _ in range(TRANSACTIONS):
        client.transaction()
    for text in [*CONTENTS, "SELECT nextval('ticket_id_seq')"]:
        client.show(text, [query(text)])
    client.wire.close()
    other.ask(query("ROLLBACK"))
    other.close()
