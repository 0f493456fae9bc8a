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
            " INSERT INTO tree SELECT 3, u FROM i ON CONFLICT (u) DO UPDATE SET k = 4",
            "21000",
            id="an upsert meets a row that another part has inserted",
        ),
        pytest.param(
            "INSERT INTO tree VALUES (1, 2), (1, 0)"
            " ON CONFLICT (k) DO UPDATE SET k = 9, u = 8 / excluded.u WHERE tree.u > 0",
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
@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE node SET k = k * 10, up = CASE k WHEN 1 THEN 2 END",
        "INSERT INTO node TABLE source ON CONFLICT (k) DO UPDATE SET k = 20",
        "MERGE INTO node USING source s ON node.k = s.k"
        " WHEN MATCHED THEN UPDATE SET k = 20 WHEN NOT MATCHED THEN INSERT VALUES (s.k, s.up)",
    ],
)
def test_a_new_reference_to_a_key_that_its_statement_changes_is_refused(statement):
    """The standard refuses it in any order of the rows, and PostgreSQL in this one."""
    with lab.System(workers=2) as system, system.connect() as client:
        client.execute("""
            CREATE TABLE node (k int PRIMARY KEY, up int REFERENCES node ON UPDATE SET NULL);
            CREATE TABLE source (k int PRIMARY KEY, up int);
            INSERT INTO node VALUES (1), (2);
            INSERT INTO source VALUES (0, 2), (2, NULL)
        """)
        assert lab.outcome(client, statement) == "23503"
