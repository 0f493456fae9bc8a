"""A correlated subquery makes all its volatile calls again for each outer row."""

import pytest

import lab


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_rows_that_a_further_subquery_reads_are_drawn_for_each_outer_row():
    with lab.System(workers=2) as system, system.connect() as client:
        client.execute("CREATE SEQUENCE s; CREATE TABLE t AS SELECT generate_series(1, 3) k")
        test = "k > 0 AND n >= (SELECT min(k) FROM t u WHERE u.k <> n)"
        drawn = f"SELECT max(n) FROM (VALUES (nextval('s')), (nextval('s'))) v (n) WHERE {test}"
        assert lab.outcome(client, f"SELECT count(DISTINCT ({drawn})) FROM t") == [(3,)]


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_a_lateral_subquery_that_only_selects_an_outer_column_draws_for_each_row():
    with lab.System(workers=2) as system, system.connect() as client:
        client.execute("CREATE SEQUENCE s; CREATE TABLE t AS SELECT generate_series(1, 3) k")
        drawn = "LATERAL (SELECT n, k FROM (SELECT nextval('s')) v (n) OFFSET 0) l"
        assert lab.outcome(client, f"SELECT count(DISTINCT n) FROM t, {drawn}") == [(3,)]


@pytest.mark.xfail(strict=True, raises=AssertionError)
@pytest.mark.parametrize("source", ["t WHERE k = 1", "generate_series(1, 1)"])
def test_a_derived_table_calls_a_function_without_effects_for_each_outer_row(source):
    with lab.System(workers=2) as system, system.connect() as client:
        client.execute("CREATE TABLE t AS SELECT generate_series(1, 3) k")
        made = f"SELECT n FROM (SELECT gen_random_uuid() FROM {source}) v (n) WHERE k > 0"
        assert lab.outcome(client, f"SELECT count(DISTINCT ({made})) FROM t") == [(3,)]
