"""A statement whose changes meet each other ends as it does in PostgreSQL."""

import pytest

import lab

TABLES = """
    CREATE TABLE tree (k int PRIMARY KEY, u int UNIQUE);
    INSERT INTO tree VALUES (1, 1)
"""


@pytest.mark.xfail(strict=True, raises=AssertionError)
@pytest.mark.parametrize(
    "statement, expected",
    [
        pytest.param(
            "WITH i AS (INSERT INTO tree VALUES (2, 2) RETURNING u)"
            " INSERT INTO tree SELECT 3, u FROM i ON CONFLICT (u) DO UPDATE SET u = 4",
            "21000",
            id="an upsert that changes its key meets a row that another part has inserted",
        ),
        pytest.param(
            "INSERT INTO tree VALUES (1, 2), (1, 0)"
            " ON CONFLICT (k) DO UPDATE SET k = 9, u = 8 / excluded.u WHERE tree.u <> excluded.u",
            "INSERT 0 2",
            id="an upsert computes SET for a row that it inserts",
        ),
    ],
)
def test_changes_meet_as_in_postgresql(statement, expected):
    with lab.System(workers=2) as system, system.connect() as client:
        client.execute(TABLES)
        assert lab.outcome(client, statement) == expected


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_a_cascade_reaches_a_later_row_of_a_list_whatever_the_type_of_its_key():
    with lab.System(workers=2) as system, system.connect() as client:
        client.execute(
            "CREATE TABLE node (id int PRIMARY KEY, k numeric UNIQUE,"
            " up numeric REFERENCES node (k) ON UPDATE CASCADE)"
        )
        client.execute("INSERT INTO node VALUES (1, 1, NULL)")
        upsert = """INSERT INTO node VALUES (1, 10, NULL), (2, 2, 1)
            ON CONFLICT (id) DO UPDATE SET k = excluded.k RETURNING id"""
        assert lab.outcome(client, upsert) == [(1,), (2,)]
        assert lab.outcome(client, "SELECT up FROM node WHERE id = 2") == [(10,)]
