"""Some work gets 53200 where it could spill."""

import pytest
from lab import System, outcome


@pytest.fixture(scope="module")
def system():
    with System(workers=2, worker_memory="64MiB", gateway_memory="128MiB") as system:
        values = "n, rpad(n::text || '0', 300, '1') || n AS digits"
        system.connect().execute(
            f"CREATE TABLE t AS SELECT {values} FROM generate_series(1, 400000) n"
        )
        yield system


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="53200")
@pytest.mark.parametrize(
    "query",
    [
        """SELECT bool_or(digits > last) FROM (SELECT digits, last_value(digits) OVER (ROWS BETWEEN
            CURRENT ROW AND UNBOUNDED FOLLOWING EXCLUDE CURRENT ROW) AS last FROM t) s""",
        """SELECT bool_or(digits = last) FROM (SELECT digits, max(digits) OVER (ORDER BY n::float
            RANGE BETWEEN 1 PRECEDING AND UNBOUNDED FOLLOWING) AS last FROM t) s""",
        """SELECT max(rows) = 8000000 FROM (SELECT count(*) OVER (ORDER BY i RANGE 30 PRECEDING)
            AS rows FROM t, generate_series(1, 20) i) s""",
        """SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY n * i * interval '1 s') > '0'
            FROM t, generate_series(1, 8) i""",
        "SELECT string_agg(digits, '') > '' FROM t",
    ],
)
def test_the_work_spills(system, query):
    assert outcome(system.connect(), query) == [(True,)]
