"""A row of a list that a `LIMIT` cuts off does not call its sequence."""

import pytest

import lab


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_a_row_beyond_the_limit_does_not_read_its_sequence():
    with lab.System(workers=2) as system, system.connect() as client:
        client.execute("CREATE SEQUENCE s")
        assert lab.outcome(client, "SELECT 1 UNION ALL SELECT currval('s') LIMIT 1") == [(1,)]
