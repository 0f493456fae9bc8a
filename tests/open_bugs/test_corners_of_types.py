"""Rare pairs of types, and rare statements, are treated as PostgreSQL treats them."""

import pytest

import lab


@pytest.mark.xfail(strict=True, raises=AssertionError)
@pytest.mark.parametrize(
    "statement, expected",
    [
        ("""SELECT 'é'::"char" > 'z'::"char" """, [(True,)]),
        ("""SELECT ' '::char(1)::"char"::text""", [(" ",)]),
    ],
)
def test_a_corner_is_as_in_postgresql(statement, expected):
    with lab.System(workers=2) as system, system.connect() as client:
        client.execute("CREATE TABLE t (id int, due date)")
        assert lab.outcome(client, statement) == expected
