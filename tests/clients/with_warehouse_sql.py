"""Random queries with the SQL that PostgreSQL lacks, on DuckDB and at the URL given."""

import random
import sys

import duckdb
import psycopg

OURS, THEIRS = psycopg.connect(sys.argv[1], autocommit=True), duckdb.connect()
draw, rounds = random.Random(int(sys.argv[2])), int(sys.argv[3])
TEXTS = ["12", "-7", " 3 ", "x", "", "99999999999", "2026-02-28", "2026-02-30", "true"]
COLUMNS = ["n", "price", "note", "day"]


def row(key):
    values = [
        draw.randint(1, 3),
        draw.randint(-5, 5),
        draw.randint(-300, 900) / 100,
        f"'{draw.choice(TEXTS)}'",
        f"DATE '2026-0{draw.randint(1, 3)}-{draw.randint(10, 28)}'",
    ]
    return f"({key}, {', '.join('NULL' if draw.random() < 0.35 else str(it) for it in values)})"


def over(frames):
    partition = draw.choice(["", "PARTITION BY dept", "PARTITION BY id % 7"])
    start = draw.choice(["UNBOUNDED PRECEDING", "3 PRECEDING", "CURRENT ROW"])
    end = draw.choice(["CURRENT ROW", "2 FOLLOWING", "UNBOUNDED FOLLOWING"])
    choices = [
        "",
        f"{draw.choice(['ROWS', 'RANGE'])} BETWEEN {start} AND {end}",
        f"ROWS BETWEEN {start} AND {end} EXCLUDE CURRENT ROW",
        "ROWS BETWEEN 4 PRECEDING AND 2 PRECEDING",
    ]
    frame = draw.choice(choices) if frames else ""
    return f"OVER ({partition} ORDER BY id {draw.choice(['', 'DESC'])} {frame})"


def picking():
    column, count = draw.choice(COLUMNS), draw.randint(1, 3)
    nulls = draw.choice(["IGNORE NULLS"] * 4 + ["RESPECT NULLS"])
    shift = f"{draw.choice(['lag', 'lead'])}({column}"
    return draw.choice(
        [
            f"first_value({column} {nulls}) {over(True)}",
            f"last_value({column} {nulls}) {over(True)}",
            f"nth_value({column}, {count} {nulls}) {over(True)}",
            f"{shift} {nulls}) {over(False)}",
            f"{shift}, {count} {nulls}) {over(False)}",
            f"{draw.choice(['lag', 'lead'])}(n, {count - 1}, 77 {nulls}) {over(False)}",
        ]
    )


def query():
    rank = f"{draw.choice(['rank', 'dense_rank'])}() OVER (PARTITION BY dept ORDER BY n NULLS LAST)"
    bound, column = draw.randint(1, 4), draw.choice(COLUMNS)
    where = draw.choice(["", f"WHERE id % 5 <> {bound}", f"WHERE id < {bound * 3}"])
    distinct = draw.choice(["", "DISTINCT"])
    cast = draw.choice(
        ["note AS int", "note AS bigint", "note AS date", "note AS numeric(4,1)", "note AS float8"]
        + ["price AS numeric(2,2)", "n * 10000 AS smallint", "day AS text"]
    )
    return draw.choice(
        [
            f"SELECT id, {picking()}, {picking()} FROM item {where}",
            f"SELECT id FROM item {where} QUALIFY {picking()} IS NULL",
            f"SELECT {distinct} dept, n FROM item {where} QUALIFY {rank} <= {bound}",
            f"SELECT id, {rank} AS place FROM item {where} QUALIFY place = {bound} OR n = 0",
            f"SELECT * FROM item QUALIFY row_number() {over(False)} <= 3 ORDER BY id LIMIT {bound}",
            f"SELECT * FROM (SELECT id, n FROM item QUALIFY {rank} = {bound}) q WHERE n > -4",
            f"SELECT dept, sum(n) AS total FROM item {where} GROUP BY 1 HAVING total > {bound - 9} "
            f"QUALIFY rank() OVER (ORDER BY total) <= {bound}",
            f"SELECT id, n * 2 AS twice, twice + id AS more FROM item WHERE more % 4 = {bound - 1}",
            f"SELECT id + 1 AS n, n + 1 AS next FROM item WHERE next > {bound}",
            f"SELECT n % 2 AS odd, count(*) AS many, many + odd FROM item {where} GROUP BY odd",
            f"SELECT id, TRY_CAST({cast}) FROM item {where}",
            f"SELECT count(*) FROM item WHERE TRY_CAST({cast}) IS NULL",
            f"SELECT dept, median({column}) FROM item {where} GROUP BY dept",
            f"SELECT median({column}) FILTER (WHERE id % 4 = {bound}), median(n) FROM item {where}",
        ]
    )


for database in (OURS, THEIRS):
    database.execute(
        """CREATE TABLE item (id int PRIMARY KEY, dept int, n int, price numeric(6,2), note text,
        day date)"""
    )
rows = f"INSERT INTO item VALUES {', '.join(map(row, range(200)))}"
OURS.execute(rows)
THEIRS.execute(rows)
answered = 0
for _ in range(rounds):
    sql = query()
    expected = sorted(THEIRS.execute(sql).fetchall(), key=repr)
    found = sorted(OURS.execute(sql).fetchall(), key=repr)
    assert found == expected, f"{sql}\nDuckDB: {expected}\nUnderstudy: {found}"
    answered += bool(expected)
assert answered > rounds * 0.8, answered
