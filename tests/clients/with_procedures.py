"""Runs procedures.sql, random programs and random calls of overloads on PostgreSQL and on
Understudy, whose URLs are given, and compares all that a client is told."""

import collections
import pathlib
import random
import sys

import psycopg


class Session:
    def __init__(self, url):
        self.connection = psycopg.connect(url, autocommit=True)
        self.notices = []
        self.connection.add_notice_handler(
            lambda it: self.notices.append((it.severity, it.message_primary))
        )

    def told(self, sql, parameters=None):
        self.notices = []
        try:
            cursor = self.connection.execute(sql, parameters)
        except psycopg.Error as error:
            is_own = error.sqlstate[0] == "X" or error.sqlstate == "P0001"
            return error.sqlstate, is_own and error.diag.message_primary, self.notices
        names = [column.name for column in cursor.description or []]
        rows = repr(cursor.fetchall()) if names else None
        return cursor.statusmessage, names, rows, self.notices


THEIRS, OURS = Session(sys.argv[1]), Session(sys.argv[2])
SEEN, DIFFERENCES = collections.Counter(), []


def on_both(sql, parameters=None):
    expected, found = THEIRS.told(sql, parameters), OURS.told(sql, parameters)
    SEEN[expected[0]] += 1
    if expected != found:
        DIFFERENCES.append(f"{sql}\nPostgreSQL: {expected}\nUnderstudy: {found}")


def number(draw):
    one, other = draw.choices(
        ["a", "b", "c", "0", "1", "3", "NULL::int"], [3, 3, 3, 1, 2, 2, 1], k=2
    )
    forms = [
        one,
        f"({one} + {other}) % 7",
        f"{one} - {other}",
        f"6 / {one}",
        f"coalesce({one}, 2)",
        f"(SELECT count(*) FROM stock WHERE id <= {one})",
    ]
    return draw.choice(forms)


def condition(draw):
    return draw.choice(["FOUND", f"{number(draw)} > {number(draw)}", f"{number(draw)} IS NULL"])


def statement(draw, depth, loops):
    """`loops` has the labels of those that it is in."""
    target, value, test = draw.choice("abc"), number(draw), condition(draw)

    def body(*labels):
        count = draw.randint(1, 3)
        return "\n".join(statement(draw, depth + 1, [*loops, *labels]) for _ in range(count))

    label = f"l{depth}"
    simple = [
        lambda: f"{target} := {value};",
        lambda: "RAISE NOTICE '% % % %', a, b, c, FOUND;",
        lambda: f"INSERT INTO stock VALUES ({value}, {target});",
        lambda: f"UPDATE stock SET n = n + 1 WHERE id = {value}; GET DIAGNOSTICS c = ROW_COUNT;",
        lambda: f"DELETE FROM stock WHERE id = {value} RETURNING n INTO {target};",
        lambda: (
            f"SELECT n INTO {draw.choice(['', 'STRICT'])} {target} FROM stock WHERE id = {value};"
        ),
        lambda: f"PERFORM 1 FROM stock WHERE n > {value};",
        lambda: f"EXECUTE 'SELECT max(id) + $1 FROM stock' INTO {target} USING {value};",
        lambda: f"CALL step({target}, {value});",
        lambda: draw.choice(["COMMIT;", "COMMIT;", "ROLLBACK;"]),
        lambda: f"IF {test} THEN RAISE EXCEPTION 'at %', {value}; END IF;",
        lambda: f"IF {test} THEN RETURN; END IF;",
    ]
    if loops:
        leave = f"{draw.choice(['EXIT', 'CONTINUE'])} {draw.choice(['', *loops])} WHEN {test};"
        simple += [lambda: leave] * 2
    caught = draw.choice(["others", "unique_violation", "data_exception OR raise_exception"])
    nested = [
        lambda: f"IF {test} THEN {body()} ELSIF {condition(draw)} THEN {body()} END IF;",
        lambda: f"CASE {value} WHEN 0, 1 THEN {body()} ELSE {body()} END CASE;",
        lambda: f"<<{label}>> FOR {target} IN 1..least({value}, 3) LOOP {body(label)} END LOOP;",
        lambda: (
            f"<<{label}>> FOR {target} IN SELECT n FROM stock ORDER BY id LIMIT 3 LOOP "
            f"{body(label)} END LOOP;"
        ),
        lambda: (
            f"DECLARE k int := 0; BEGIN <<{label}>> WHILE k < 2 LOOP k := k + 1; "
            f"{body(label)} END LOOP; END;"
        ),
        lambda: f"DECLARE {target} int := {draw.randint(0, 4)}; BEGIN {body()} END;",
        *[
            lambda: (
                f"BEGIN {body()} EXCEPTION WHEN {caught} THEN RAISE NOTICE '%', SQLSTATE; "
                f"{body()} END;"
            )
        ]
        * 3,
    ]
    return draw.choice(nested if draw.random() < 0.6 - 0.2 * depth else simple)()


def random_programs(draw, count):
    on_both(
        """CREATE TABLE stock (id int PRIMARY KEY, n int);
        CREATE PROCEDURE step(INOUT x int, y int) LANGUAGE plpgsql AS $$
        BEGIN x := (x + y) % 5; UPDATE stock SET n = x WHERE id = y; END $$"""
    )
    for _ in range(count):
        body = "\n".join(statement(draw, 0, []) for _ in range(4))
        on_both(
            f"""CREATE OR REPLACE PROCEDURE job(INOUT a int, INOUT b int) LANGUAGE plpgsql AS $$
            DECLARE c int := 2; BEGIN {body} END $$"""
        )
        on_both("CALL job(%s::int, %s::int)", [draw.randint(0, 4), draw.randint(0, 4)])
        on_both("SELECT * FROM stock ORDER BY id")


def random_overloads(draw, count):
    types = "smallint int bigint numeric real float8 text varchar date timestamp boolean".split()
    for name in (f"f{n}" for n in range(count)):
        for _ in range(draw.randint(2, 5)):
            parameters = draw.choices(types, k=draw.randint(1, 2))
            written = ", ".join(parameters) + draw.choice(["", "", " DEFAULT NULL"])
            on_both(
                f"CREATE FUNCTION {name}({written}) RETURNS text LANGUAGE sql "
                f"AS $$ SELECT '{written}' $$"
            )
        for _ in range(12):
            values = ["NULL", "NULL", "1", "1.5", *(f"NULL::{it}" for it in types)]
            on_both(f"SELECT {name}({', '.join(draw.choices(values, k=draw.randint(0, 2)))})")


for written in (pathlib.Path(__file__).parent / "procedures.sql").read_text().split("\n\n")[1:]:
    on_both(written)
seed, rounds = map(int, sys.argv[3:5])
SEEN.clear()
random_programs(random.Random(seed), rounds)
random_overloads(random.Random(seed), rounds // 3)
assert not DIFFERENCES, "\n\n".join(DIFFERENCES)
for outcome in ["CALL", "P0001", "22012", "23505", "2D000", "42725", "42883"]:
    assert SEEN[outcome], f"nothing gave {outcome}: {SEEN}"
