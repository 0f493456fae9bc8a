"""Transactions do not conflict over rows or columns that only one of them uses."""

import pytest
from lab import System, outcome

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError)


# A fill reserves its whole target.
def test_a_fill_commits_beside_a_read_of_another_row_of_its_target():
    with System(workers=2) as system, system.connect() as till:
        till.execute("CREATE TABLE sale (n int); CREATE TABLE total (id int PRIMARY KEY, n bigint)")
        till.execute("CREATE USER ann; GRANT SELECT ON sale TO ann; GRANT ALL ON total TO ann")
        with system.connect(user="ann") as job:
            job.execute("BEGIN; INSERT INTO total SELECT 1, count(*) FROM sale")
            till.execute("INSERT INTO sale VALUES (1)")
            till.execute("SELECT n FROM total WHERE id = 2")
            assert outcome(job, "COMMIT") == "COMMIT"
