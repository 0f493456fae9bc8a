"""An open transaction sees no rows that a policy has come to hide."""

import pytest
from lab import System, outcome

NARROW = "DROP VIEW allowed; CREATE VIEW allowed AS SELECT 2 AS k; GRANT SELECT ON allowed TO ann"
GUARDED = """DROP TABLE allowed; CREATE TABLE allowed AS SELECT 1 AS k;
    ALTER TABLE allowed ENABLE ROW LEVEL SECURITY; GRANT SELECT ON allowed TO ann"""


@pytest.mark.xfail(strict=True, raises=AssertionError)
@pytest.mark.parametrize(
    "kind, change, later",
    [
        ("VIEW", NARROW, "DROP VIEW allowed"),
        ("TABLE", GUARDED, ""),
    ],
    ids=["narrowed_then_dropped", "table_with_row_security"],
)
def test_hidden_rows_stay_hidden(kind, change, later):
    with System(workers=2) as system:
        root = system.connect()
        root.execute(f"""CREATE USER ann; CREATE TABLE t AS SELECT 1 AS n;
            CREATE {kind} allowed AS SELECT 1 AS k;
            CREATE FUNCTION few(n int) RETURNS bool LANGUAGE sql AS 'SELECT n IN (TABLE allowed)';
            ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON t USING (few(n));
            GRANT SELECT ON t, allowed TO ann""")
        ann = system.connect(user="ann")
        ann.execute("BEGIN; TABLE t")
        root.execute(change)
        assert outcome(system.connect(user="ann"), "TABLE t") == []
        root.execute(later)
        assert outcome(ann, "TABLE t") != [(1,)]
