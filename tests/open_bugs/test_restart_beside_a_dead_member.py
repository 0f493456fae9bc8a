"""Two members of three serve, although one of them has restarted since the third died."""

import lab
import pytest


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_a_member_restarts_while_another_is_dead():
    with lab.System(workers=2) as system, system.connect() as connection:
        connection.execute("CREATE TABLE till (k int)")
        system.kill("council-0")
        connection.execute("INSERT INTO till VALUES (1)")
        system.kill("council-1")
        system.start("council-1", seconds=0)
        assert lab.outcome(connection, "INSERT INTO till VALUES (2)") == "INSERT 0 1"
