"""More corners of SQL in which Understudy still differs from PostgreSQL."""

import base64

import pytest

import lab

# One INT96 value, 2024-01-01 12:00 UTC, with no Arrow schema, as Spark writes it.
INT96_FILE = base64.b64decode(
    "UEFSMRUGFRwVHFwVAhUAFQIVABUEFQASHAAAAAIBAICnSEonAACXiiUAFQQZLDUAGAZzY2hlbWEVAgAVBiUCGAF2ABYC"
    "GRwZHCYAHBUGGSUGABkYAXYVABYCFkwWTCYISRwVABUAFQIAPCkGGSYAAgAAABZMFgImCBZMACggcGFycXVldC1jcHAt"
    "YXJyb3cgdmVyc2lvbiAyNy4wLjAZHBwAAAB6AAAAUEFSMQ=="
)


@pytest.fixture
def client():
    with lab.System(workers=2) as system, system.connect() as connection:
        yield connection


def copied(client, data):
    """The rows that a text COPY stores, or else its SQLSTATE."""
    client.execute("CREATE TABLE t (v text)")
    try:
        with client.cursor().copy("COPY t FROM STDIN") as copy:
            copy.write(data)
    except lab.psycopg.Error as error:
        return error.sqlstate
    return lab.outcome(client, "SELECT v FROM t")


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_a_function_may_shadow_a_built_in(client):
    create = "CREATE FUNCTION age(born date) RETURNS int LANGUAGE sql AS 'SELECT 7'"
    answers = [lab.outcome(client, sql) for sql in (create, "SELECT age(date '2000-06-01')")]
    assert answers == ["CREATE FUNCTION", [(7,)]]


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_a_users_function_is_chosen_over_a_built_in_that_needs_a_worse_conversion(client):
    client.execute(
        "CREATE FUNCTION round(float8, int) RETURNS numeric LANGUAGE sql AS 'SELECT 7.0'"
    )
    assert lab.outcome(client, "SELECT round(1, 1)::text") == [("7.0",)]


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_currval_in_returning_gives_each_row_its_own_number(client):
    client.execute("CREATE TABLE t (id serial, v int)")
    insert = "INSERT INTO t (v) VALUES (1), (2) RETURNING id, currval('t_id_seq')"
    assert lab.outcome(client, insert) == [(1, 1), (2, 2)]


@pytest.mark.xfail(reason="it depends on timing")
def test_currval_above_a_join_gives_each_row_its_own_number(client):
    client.execute("CREATE SEQUENCE s")
    query = (
        "SELECT n, currval('s') FROM (SELECT nextval('s') n, g FROM generate_series(1, 3) g) a "
        "JOIN generate_series(1, 3) b ON b = g"
    )
    assert sorted(lab.outcome(client, query)) == [(1, 1), (2, 2), (3, 3)]


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_an_update_of_no_row_accepts_a_now_or_current_user_that_would_not_fit(client):
    client.execute("CREATE TABLE t (k int PRIMARY KEY, v varchar(3))")
    updates = [f"UPDATE t SET v = {value} WHERE k = 1" for value in ("now()", "current_user")]
    assert [lab.outcome(client, update) for update in updates] == ["UPDATE 0", "UPDATE 0"]


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_a_recursive_query_may_call_a_volatile_function_that_reads_a_table(client):
    client.execute("CREATE TABLE t (step int); INSERT INTO t VALUES (1); CREATE SEQUENCE s")
    client.execute(
        "CREATE FUNCTION f() RETURNS bigint VOLATILE LANGUAGE sql "
        "AS $$SELECT nextval('s') + step FROM t$$"
    )
    query = (
        "WITH RECURSIVE r (n) AS (SELECT 1::bigint UNION ALL SELECT f() FROM r WHERE n < 3) "
        "SELECT n FROM r ORDER BY n"
    )
    assert lab.outcome(client, query) == [(1,), (2,), (3,)]


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_an_average_of_floats_whose_squares_overflow_is_refused(client):
    query = "SELECT avg(x) FROM (VALUES (1e308::float8), (1e307)) v (x)"
    assert lab.outcome(client, query) == "22003"


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_a_template_may_name_the_weekday_twice(client):
    query = "SELECT to_date('Mon Tue 2024', 'Dy Dy YYYY')::text"
    assert lab.outcome(client, query) == [("2024-01-01",)]


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_allballs_overrides_an_earlier_dst(client):
    query = "SELECT '20240105 dst allballs'::timestamptz::text"
    assert lab.outcome(client, query) == [("2024-01-05 00:00:00+00",)]


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_old_zone_names_keep_their_own_rules_for_early_dates(client):
    """As in Debian's zone data. IANA's links these names to Brussels and New York."""
    answers = []
    for zone, moment in ("CET", "1890-01-01 12:00+00"), ("EST5EDT", "1960-07-01 12:00+00"):
        client.execute(f"SET TimeZone = '{zone}'")
        answers += lab.outcome(client, f"SELECT '{moment}'::timestamptz::text")
    assert answers == [("1890-01-01 13:00:00+01",), ("1960-07-01 07:00:00-05",)]


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_character_classes_agree_with_postgresql_on_recently_changed_characters(client):
    """As with a C library that follows a release of Unicode before 16."""
    query = "SELECT chr(867) ~ '[[:alpha:]]', chr(7305) ~ '[[:upper:]]'"
    assert lab.outcome(client, query) == [(False, False)]


@pytest.mark.parametrize(
    "query",
    [
        "SELECT k, a, count(*) FROM t NATURAL JOIN u GROUP BY t.k",
        "SELECT a, count(t) FROM t GROUP BY k",
    ],
    ids=["natural_join", "whole_row"],
)
@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_a_view_that_groups_by_a_key_restores_after_a_new_column(client, query):
    client.execute("CREATE TABLE t (k int PRIMARY KEY, a int); CREATE TABLE u (k int PRIMARY KEY)")
    client.execute(f"CREATE VIEW v AS {query}")
    client.execute("ALTER TABLE t ADD b int")
    [(text,)] = lab.outcome(client, "SELECT pg_get_viewdef('v')")
    assert lab.outcome(client, f"CREATE VIEW again AS {text}") == "CREATE VIEW"


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_a_row_inserted_for_a_parent_that_the_same_statement_deletes_is_refused(client):
    client.execute("CREATE TABLE parent (k int PRIMARY KEY); INSERT INTO parent VALUES (1)")
    client.execute("CREATE TABLE child (k int REFERENCES parent ON DELETE CASCADE)")
    statement = "WITH d AS (DELETE FROM parent WHERE k = 1) INSERT INTO child VALUES (1)"
    assert lab.outcome(client, statement) == "23503"


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_text_copy_drops_a_last_lone_backslash(client):
    assert copied(client, b"a\\") == [("a",)]


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_text_copy_refuses_an_end_marker_within_a_line(client):
    assert copied(client, b"a\\.b\n") == "22P04"


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_a_parquet_int96_is_an_instant_whatever_the_sessions_zone(tmp_path):
    (tmp_path / "spark.parquet").write_bytes(INT96_FILE)
    with lab.System(workers=2, file_locations=tmp_path) as system, system.connect() as client:
        client.execute("CREATE TABLE t (v timestamptz); SET TimeZone = 'Asia/Tokyo'")
        client.execute(f"COPY t FROM '{tmp_path}/spark.parquet'")
        assert lab.outcome(client, "SELECT v::text FROM t") == [("2024-01-01 21:00:00+09",)]
