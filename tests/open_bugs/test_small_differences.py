"""Small differences from PostgreSQL 15 in definitions, settings and totals."""

import lab
import pytest

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError)


@pytest.fixture(scope="module")
def client():
    with lab.System(workers=2) as system, system.connect() as connection:
        connection.execute("CREATE TABLE t (n int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 1)")
        yield connection


def test_a_default_needs_no_usage_on_its_sequences_schema(client):
    client.execute("""CREATE ROLE clerk; CREATE SCHEMA ids; CREATE SEQUENCE ids.next;
        CREATE TABLE sale (id int DEFAULT nextval('ids.next'), n int);
        GRANT ALL ON sale TO clerk; GRANT ALL ON SEQUENCE ids.next TO clerk""")
    with client.transaction(force_rollback=True):
        client.execute("SET ROLE clerk")
        assert lab.outcome(client, "INSERT INTO sale (n) VALUES (1)") == "INSERT 0 1"


def test_a_cast_that_is_not_folded_is_answered_beside_its_bare_key(client):
    query = """SELECT coalesce(v::varchar, 'All') FROM (VALUES ('a'::text)) t (v)
        GROUP BY ROLLUP (v::varchar, v) ORDER BY 1"""
    assert lab.outcome(client, query) == [("All",), ("a",), ("a",)]
