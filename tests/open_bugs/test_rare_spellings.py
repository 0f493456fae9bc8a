"""Rare spellings that PostgreSQL 15 treats differently. None of them gives wrong rows."""

import pytest

import lab

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError)


@pytest.fixture(scope="module")
def client():
    with lab.System(workers=2) as system, system.connect() as connection:
        connection.execute("CREATE TABLE t (a int, exists bool); INSERT INTO t VALUES (1, false)")
        yield connection


@pytest.mark.parametrize(
    "statement",
    [
        "SELECT j.a FROM t JOIN t u USING (a) AS j",
        "SELECT 1 FROM t JOIN t u JOIN t v ON true ON true NATURAL JOIN (SELECT 1 AS b) w",
        "SELECT a end FROM t",
        "SELECT count(*) OVER (ORDER BY a::real RANGE BETWEEN 1 PRECEDING AND 2 PRECEDING) FROM t",
    ],
)
def test_a_valid_statement_is_answered(client, statement):
    assert isinstance(lab.outcome(client, statement), list)
