"""An older snapshot can read a dropped relation by the rights that were last committed for it."""

import lab
import pytest


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_a_revocation_counts_although_its_transaction_drops_the_table():
    with lab.System(workers=2) as system, system.connect() as owner, system.connect() as reader:
        owner.execute("CREATE ROLE ann; CREATE TABLE t AS SELECT 1 AS n; GRANT SELECT ON t TO ann")
        reader.execute("SET ROLE ann")
        reader.execute("BEGIN; TABLE t")
        owner.execute("REVOKE SELECT ON t FROM ann; DROP TABLE t")
        assert lab.outcome(reader, "TABLE t") in ("42501", "42P01", "40001")
