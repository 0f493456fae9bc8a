"""A sequence's numbers are drawn and read as in PostgreSQL."""

import pytest

import lab

OBJECTS = """
    CREATE SEQUENCE s;
    CREATE TABLE t AS SELECT generate_series(1, 3) g;
    CREATE TABLE item (id serial PRIMARY KEY, v bigint);
    SELECT nextval('s')
"""


@pytest.mark.xfail(strict=True, raises=AssertionError)
@pytest.mark.parametrize(
    "statement, expected",
    [
        pytest.param(
            "ALTER TABLE t ADD id serial, ADD batch bigint DEFAULT currval('s')",
            "ALTER TABLE",
            id="two new columns use different sequences",
        ),
    ],
)
def test_a_statement_reads_the_number_that_postgresql_would(statement, expected):
    with lab.System(workers=2) as system, system.connect() as client:
        client.execute(OBJECTS)
        assert lab.outcome(client, statement) == expected
