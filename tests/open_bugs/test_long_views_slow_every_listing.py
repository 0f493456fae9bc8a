"""One user's views must not slow a reading of the catalog that does not ask for their texts."""

import time

import pytest

import lab


@pytest.mark.xfail(reason="it depends on timing")
def test_long_views_of_one_user_leave_pg_class_quick():
    with lab.System(workers=2) as system, system.connect() as admin:
        admin.execute("CREATE USER ann; CREATE SCHEMA ann AUTHORIZATION ann")

        def listing():
            began = time.monotonic()
            admin.execute("SELECT count(*) FROM pg_class")
            return time.monotonic() - began

        usual = min(listing() for _ in range(3))
        with system.connect(user="ann") as ann:
            ann.execute("CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT 1'")
            for number in range(30):
                lab.outcome(ann, f"CREATE VIEW v{number} AS SELECT ARRAY[f(){',1' * 20000}] x")
        slowed = min(listing() for _ in range(3))
        assert slowed < 10 * usual + 0.05, f"{slowed:.2f} s in place of {usual:.3f} s"
