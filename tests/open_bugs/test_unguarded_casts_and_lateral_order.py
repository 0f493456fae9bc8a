"""PostgreSQL promises none of these, but gives them."""

import pytest

import lab


def tables(db):
    db.execute("CREATE TABLE t (id int PRIMARY KEY, code text)")
    db.execute(
        "INSERT INTO t SELECT g, CASE WHEN g % 4 = 0 THEN 'x' ELSE g::text END "
        "FROM generate_series(1, 60) g"
    )


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_a_test_of_another_column_guards_a_cast_under_or():
    with lab.System(workers=2) as system:
        db = system.connect()
        tables(db)
        query = "SELECT count(*) FROM t WHERE id % 4 = 0 OR code::int > 5"
        assert lab.outcome(db, query) == [(56,)]


@pytest.mark.xfail(reason="it depends on timing")
def test_a_sorted_lateral_subquery_keeps_its_order():
    with lab.System(workers=2) as system:
        db = system.connect()
        tables(db)
        query = """SELECT array_agg(z.id) FROM t, LATERAL (
            SELECT id FROM t u WHERE u.id % 4 = t.id ORDER BY id DESC) z WHERE t.id = 1"""
        assert lab.outcome(db, query) == [(list(range(57, 0, -4)),)]
