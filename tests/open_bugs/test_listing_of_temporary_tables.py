"""`pg_class` shows other sessions' temporary tables, and that is not serializable."""

import pytest

import lab
from lab import outcome


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_a_listing_of_another_sessions_temporary_table_is_serializable():
    with lab.System(workers=2) as system:
        maker, other = system.connect(), system.connect()
        other.execute("CREATE TABLE source (v int); INSERT INTO source VALUES (0)")
        maker.execute("BEGIN; CREATE TEMP TABLE scratch AS SELECT * FROM source")
        other.execute("UPDATE source SET v = 1")
        listing = "SELECT count(*) FROM pg_class WHERE relname = 'scratch'"
        before = outcome(other, listing)
        if outcome(maker, "COMMIT") == "COMMIT":
            # The maker missed the update, so it comes first, and both listings come after it.
            assert outcome(maker, "SELECT v FROM scratch") == [(0,)]
            assert before == outcome(other, listing)
