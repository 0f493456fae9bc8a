"""Reads as of one time see one point of the serial order."""

import pytest
from lab import System, outcome


def fill_beside_a_sale(job, till):
    """A time between the sale and the commit of the fill."""
    till.execute("CREATE TABLE sale (n int); INSERT INTO sale VALUES (1)")
    job.execute("BEGIN; CREATE TABLE kept AS TABLE sale")
    till.execute("INSERT INTO sale VALUES (2)")
    [(during,)] = outcome(till, "SELECT now()::text")
    job.execute("COMMIT")
    return during


# The copy is ordered before the sale, but shows only from its commit on.
@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_no_time_has_a_sale_without_the_copy_that_lacks_it():
    with System(workers=2) as system, system.connect() as job, system.connect() as till:
        during = fill_beside_a_sale(job, till)
        counts = [
            outcome(till, f"SELECT count(*) FROM {table} FOR SYSTEM_TIME AS OF '{during}'")
            for table in ["sale", "kept"]
        ]
        assert counts != [[(2,)], [(0,)]]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it gets 72000")
def test_one_transaction_reads_a_fills_source_and_its_target():
    with System(workers=2) as system, system.connect() as job, system.connect() as till:
        during = fill_beside_a_sale(job, till)
        past = f"FOR SYSTEM_TIME AS OF '{during}'"
        assert outcome(till, f"SELECT count(*) FROM sale {past}, kept {past}") != "72000"
