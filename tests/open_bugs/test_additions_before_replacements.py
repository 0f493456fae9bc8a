"""Two transactions that change one row, and nothing else, do not deadlock."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from lab import System, outcome

ADD = "BEGIN; UPDATE stock SET units = units + 1 WHERE id = 1"
REPLACE = "UPDATE stock SET units = 0 WHERE id = 1; COMMIT"


# Additions share the row, and each replacement then waits for the other's addition.
@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_each_adds_to_a_row_and_then_replaces_it():
    with System(workers=2) as system, system.connect() as one, system.connect() as other:
        one.execute("CREATE TABLE stock (id int PRIMARY KEY, units bigint)")
        one.execute("INSERT INTO stock VALUES (1, 0)")
        one.execute(ADD)
        other.execute("SET lock_timeout = '20s'")
        outcome(other, ADD)
        with ThreadPoolExecutor() as pool:
            assert "40P01" not in list(pool.map(outcome, [one, other], [REPLACE] * 2))
