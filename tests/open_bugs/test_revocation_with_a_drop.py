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


@pytest.mark.xfail(strict=True, raises=AssertionError)
@pytest.mark.parametrize(
    ("change", "outcomes"),
    [
        ("DROP VIEW allowed; CREATE VIEW allowed AS VALUES (2)", ([], "40001")),
        ("CREATE OR REPLACE VIEW plain AS VALUES (2)", ([(1, 1)],)),
    ],
)
def test_a_reader_under_a_policy_heeds_just_the_views_that_hide_rows(change, outcomes):
    with lab.System(workers=2) as system, system.connect() as owner, system.connect() as reader:
        owner.execute("""CREATE ROLE ann; CREATE TABLE t AS SELECT 1 AS n;
            CREATE VIEW allowed AS VALUES (1); CREATE VIEW plain AS VALUES (1);
            CREATE FUNCTION f(n int) RETURNS bool LANGUAGE sql AS 'SELECT n IN (TABLE allowed)';
            ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON t USING (f(n));
            GRANT SELECT ON t, allowed, plain TO ann""")
        reader.execute("SET ROLE ann")
        reader.execute("BEGIN; TABLE t")
        owner.execute(change)
        assert lab.outcome(reader, "SELECT * FROM plain, t") in outcomes
