"""Definitions that a change of type, or a dump, does not quite keep."""

import subprocess

import lab
import pytest

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError)


def test_a_list_with_a_column_keeps_its_padding_when_char_becomes_varchar():
    with lab.System(workers=2) as system, system.connect() as client:
        client.execute("CREATE TABLE t (other char(3), c char(3) CHECK (c IN (other, 'a ', 'b ')))")
        client.execute("ALTER TABLE t ALTER c TYPE varchar(9)")
        assert lab.outcome(client, "INSERT INTO t VALUES ('x', 'a ')") == "INSERT 0 1"


def test_a_restored_function_that_groups_by_a_key_keeps_its_table():
    with lab.System(workers=2) as system, system.connect() as client:
        client.execute("CREATE TABLE t (id int PRIMARY KEY, town text)")
        client.execute("CREATE FUNCTION f() RETURNS text RETURN (SELECT town FROM t GROUP BY id)")
        dump = subprocess.check_output(["pg_dump", system.urls[0]])
        client.execute("DROP TABLE t CASCADE")
        subprocess.run(["psql", "-X", system.urls[0]], input=dump, capture_output=True, check=True)
        assert lab.outcome(client, "DROP TABLE t") == "2BP01"
