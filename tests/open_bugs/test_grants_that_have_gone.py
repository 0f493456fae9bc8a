"""A grant that goes with its object, or a default that outlives it, should fail no reader."""

import lab
import pytest

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError)


@pytest.fixture(scope="module")
def system():
    with lab.System(workers=2) as system:
        yield system


def test_an_open_transaction_still_reads_a_dropped_column_that_it_was_granted(system):
    with system.connect() as admin:
        admin.execute("CREATE USER ann; CREATE TABLE t (k, a) AS VALUES (1, 2)")
        admin.execute("GRANT SELECT (k, a) ON t TO ann")
        with system.connect(user="ann") as ann:
            ann.execute("BEGIN; SELECT a FROM t")
            admin.execute("ALTER TABLE t DROP a")
            assert lab.outcome(ann, "SELECT a FROM t") in ([(2,)], "40001")


def test_a_user_whose_default_role_was_revoked_goes_on_without_it(system):
    with system.connect() as admin:
        admin.execute("CREATE ROLE staff; CREATE USER bob IN ROLE staff")
        admin.execute("ALTER ROLE bob SET role = staff; REVOKE staff FROM bob")
        with system.connect(user="bob") as bob:
            assert lab.outcome(bob, "SELECT current_user") == [("bob",)]
