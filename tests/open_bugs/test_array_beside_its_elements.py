"""An array that is used beside its elements is copied for each, so a very long one is refused."""

import lab
import pytest


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it gets 53200")
def test_each_element_of_a_long_array_by_its_subscript():
    with lab.System(workers=2) as system, system.connect() as session:
        session.execute("CREATE TABLE d AS SELECT array_agg(n) a FROM generate_series(1, 99999) n")
        query = "SELECT sum(a[i]) FROM d, generate_series(1, cardinality(a)) i"
        assert lab.outcome(session, query) == [(4_999_950_000,)]
