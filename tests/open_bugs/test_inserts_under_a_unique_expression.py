"""Transactions that insert different values under a unique index do not conflict."""

import pytest
from lab import System, outcome

UNBOUNDED = pytest.mark.xfail(strict=True, raises=AssertionError)


# The check of an expression, or of a plain numeric, reads the whole table.
@pytest.mark.parametrize(
    "key", ["email", *(pytest.param(key, marks=UNBOUNDED) for key in ["lower(email)", "card"])]
)
def test_inserts_of_different_unique_values_both_commit(key):
    with System(workers=2) as system, system.connect() as one, system.connect() as other:
        one.execute("CREATE TABLE customer (id int PRIMARY KEY, email text, card numeric)")
        one.execute(f"CREATE UNIQUE INDEX ON customer ({key})")
        one.execute("BEGIN; INSERT INTO customer VALUES (1, 'ann', 111)")
        other.execute("INSERT INTO customer VALUES (2, 'bob', 222)")
        assert outcome(one, "COMMIT") == "COMMIT"
