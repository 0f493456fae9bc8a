"""Small differences from PostgreSQL 15 in definitions, settings and totals."""

import lab
import pytest

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError)


@pytest.fixture(scope="module")
def client():
    with lab.System(workers=2) as system, system.connect() as connection:
        connection.execute("CREATE TABLE t (n int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 1)")
        yield connection


def test_an_index_keeps_its_direction(client):
    client.execute("CREATE INDEX newest ON t (v DESC)")
    assert lab.outcome(client, "SELECT pg_get_indexdef('newest'::regclass)") == [
        ("CREATE INDEX newest ON public.t USING btree (v DESC)",)
    ]


@pytest.mark.parametrize("kind", ["numeric", "float8"])
def test_only_an_integer_refers_to_an_integer(client, kind):
    assert lab.outcome(client, f"CREATE TABLE of_{kind} (n {kind} REFERENCES t)") == "42804"


def test_a_variable_stays_known_after_its_value_has_ended(client):
    client.execute("BEGIN; SET LOCAL app.x = '1'; COMMIT")
    assert lab.outcome(client, "SELECT current_setting('app.x')") == [("",)]


@pytest.mark.parametrize(
    ("result", "value"), [("NOT (v BETWEEN 0 AND 2)", False), ("v BETWEEN 0 AND 2 AND n = 1", True)]
)
def test_a_condition_that_is_a_key_is_taken_apart_within_another(client, result, value):
    query = f"SELECT {result} FROM t GROUP BY n, v, ROLLUP (v BETWEEN 0 AND 2)"
    assert lab.outcome(client, query) == [(value,), (value,)]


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


def test_a_sequence_is_not_given_to_a_table_of_another_owner(client):
    client.execute("CREATE ROLE other; CREATE SEQUENCE theirs")
    client.execute("ALTER SEQUENCE theirs OWNER TO other")
    assert lab.outcome(client, "ALTER SEQUENCE theirs OWNED BY t.v") == "55000"
