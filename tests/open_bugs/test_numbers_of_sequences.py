"""`currval` and `lastval` are answered where PostgreSQL answers them."""

import pytest

import lab

OBJECTS = """
    CREATE SEQUENCE s;
    CREATE TABLE t AS SELECT generate_series(1, 3) g;
    CREATE TABLE item (id serial PRIMARY KEY, v bigint);
    CREATE TABLE line (id int GENERATED ALWAYS AS IDENTITY (START 100), item bigint);
    SELECT nextval('s')
"""

CASES = {
    "a new column that reads what another draws": (
        "ALTER TABLE t ADD a bigint DEFAULT nextval('s'), ADD b bigint DEFAULT currval('s')",
        "ALTER TABLE",
    ),
    "the RETURNING of an unread change": (
        "WITH unread AS (INSERT INTO item (v) VALUES (0) RETURNING lastval())"
        " INSERT INTO line (item) VALUES (0)",
        "INSERT 0 1",
    ),
    "an unread change that reads what the main one draws": (
        "WITH unread AS (INSERT INTO line (item) VALUES (currval('item_id_seq')))"
        " INSERT INTO item (v) VALUES (0)",
        "INSERT 0 1",
    ),
    "lastval beside an unread change that draws": (
        "WITH added AS (INSERT INTO item (v) VALUES (0) RETURNING id),"
        " unread AS (INSERT INTO line (item) SELECT id FROM added) SELECT lastval() FROM added",
        [(1,)],
    ),
    "a change of several rows": (
        "WITH added AS (INSERT INTO item (v) VALUES (0), (0) RETURNING id)"
        " SELECT currval('item_id_seq') FROM added",
        [(1,), (2,)],
    ),
    "a change whose only row draws twice": (
        "WITH added AS (INSERT INTO item (v) VALUES (nextval('item_id_seq')) RETURNING id)"
        " SELECT currval('item_id_seq') FROM added",
        [(2,)],
    ),
}


@pytest.mark.xfail(strict=True, raises=AssertionError)
@pytest.mark.parametrize("statement, expected", CASES.values(), ids=CASES)
def test_a_statement_reads_the_number_that_postgresql_would(statement, expected):
    with lab.System(workers=2) as system, system.connect() as client:
        client.execute(OBJECTS)
        assert lab.outcome(client, statement) == expected
