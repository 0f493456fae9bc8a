"""A correlated subquery makes all its volatile calls again for each outer row."""

import pytest

import lab

MADE = "SELECT k, gen_random_uuid()::text u FROM t"

SUBQUERIES = {
    "an equality above a limit": f"SELECT u FROM ({MADE} ORDER BY u LIMIT 3) v WHERE v.k = t.g",
    "an equality with a subquery": (
        f"SELECT u FROM ({MADE}) v WHERE v.k = (SELECT k FROM t x WHERE x.k = t.g)"
    ),
    "an equality above grouping sets": (
        f"SELECT u FROM (SELECT k, max(u) u FROM ({MADE}) m GROUP BY ROLLUP (k)) v WHERE v.k = t.g"
    ),
}


@pytest.mark.xfail(strict=True, raises=AssertionError)
@pytest.mark.parametrize("subquery", SUBQUERIES.values(), ids=SUBQUERIES)
def test_a_derived_table_calls_a_function_without_effects_for_each_outer_row(subquery):
    with lab.System(workers=2) as system, system.connect() as client:
        client.execute("CREATE TABLE t AS SELECT generate_series(1, 3) k, 1 g")
        assert lab.outcome(client, f"SELECT count(DISTINCT ({subquery})) FROM t") == [(3,)]


@pytest.mark.xfail(strict=True, raises=AssertionError)
@pytest.mark.parametrize("rows", ["FROM t WHERE k = 1", "UNION ALL SELECT 2"])
def test_a_subquery_of_in_tosses_its_coin_for_each_outer_row(rows):
    with lab.System(workers=2) as system, system.connect() as client:
        client.execute("CREATE TABLE t AS SELECT generate_series(1, 1000) k, 1 g")
        tossed = f"SELECT side FROM (SELECT round(random()) {rows}) v (side) WHERE k > 0"
        assert lab.outcome(client, f"SELECT count(DISTINCT g IN ({tossed})) FROM t") == [(2,)]


@pytest.mark.xfail(strict=True, raises=AssertionError)
@pytest.mark.parametrize("join", ["RIGHT JOIN", "FULL JOIN"])
def test_the_condition_of_a_join_tosses_its_coins_for_each_outer_row(join):
    with lab.System(workers=2) as system, system.connect() as client:
        client.execute("CREATE TABLE t AS SELECT generate_series(1, 1000) k")
        pairs = f"t a {join} t b ON a.k = b.k AND random() < 0.5 + 0 * a.k * b.k"
        unmatched = f"ARRAY(SELECT b.k FROM {pairs} WHERE a.k IS NULL AND t.k > 0 ORDER BY 1)"
        query = f"SELECT count(DISTINCT {unmatched}) FROM t WHERE k <= 3"
        assert lab.outcome(client, query) == [(3,)]
