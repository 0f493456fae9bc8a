"""Valid queries that the binder refuses."""

import pytest

import lab


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_exists_stops_at_its_first_row_in_a_with_query_that_is_named_twice():
    with lab.System(workers=2) as system, system.connect() as client:
        client.execute("SET statement_timeout = '2s'")
        query = (
            "WITH w AS (SELECT EXISTS (SELECT generate_series(1, 1000000000000)"
            " UNION ALL SELECT 1) e) SELECT * FROM w a, w b"
        )
        assert lab.outcome(client, query) == [(True, True)]


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_the_text_of_a_view_that_groups_by_a_natural_join_outlives_a_new_column():
    with lab.System(workers=2) as system, system.connect() as client:
        client.execute("CREATE TABLE t AS SELECT 1 AS n")
        key = "(SELECT count(*) FROM t a NATURAL JOIN t b WHERE a.n = t.n)"
        client.execute(f"CREATE VIEW v AS SELECT {key} FROM t GROUP BY {key}")
        client.execute("ALTER TABLE t ADD extra int")
        [(text,)] = lab.outcome(client, "SELECT pg_get_viewdef('v')")
        assert lab.outcome(client, text) == [(1,)]
