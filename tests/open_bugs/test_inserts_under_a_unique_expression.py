"""Transactions that insert different values under a unique index do not conflict."""

import pytest
from lab import System, outcome

INSERT = "INSERT INTO customer VALUES (1, 'ann')"


# Each reads the whole table, and cannot do so again at its commit.
@pytest.mark.xfail(strict=True, raises=AssertionError)
@pytest.mark.parametrize(
    "ours", [f"{INSERT} ON CONFLICT (lower(email)) DO NOTHING", f"{INSERT}; CREATE TABLE t (n int)"]
)
def test_inserts_of_different_unique_values_both_commit(ours):
    with System(workers=2) as system, system.connect() as one, system.connect() as other:
        one.execute("CREATE TABLE customer (id int PRIMARY KEY, email text)")
        one.execute("CREATE UNIQUE INDEX ON customer (lower(email))")
        one.execute(f"BEGIN; {ours}")
        other.execute("SET lock_timeout = 100")
        assert outcome(other, "INSERT INTO customer VALUES (2, 'bob')") == "INSERT 0 1"
        assert outcome(one, "COMMIT") == "COMMIT"
