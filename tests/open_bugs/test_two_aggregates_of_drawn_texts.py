"""Two calls of `string_agg` that each draw from a sequence take about twice as long as one."""

import pytest
from lab import System, outcome


# Not strict, since it depends on the speed of the machine. One call alone takes under 1 s.
@pytest.mark.xfail(strict=False, raises=AssertionError)
def test_two_joined_lists_of_drawn_numbers_are_soon_made():
    with System(workers=2) as system:
        client = system.connect()
        client.execute("CREATE TABLE t AS SELECT n FROM generate_series(1, 640000) n")
        client.execute("CREATE SEQUENCE s")
        client.execute("SET statement_timeout = '4s'")
        joined = "length(string_agg(nextval('s')::text, ',' ORDER BY {})) > 0".format
        assert outcome(client, f"SELECT {joined('n')}, {joined('n DESC')} FROM t") == [(True, True)]
