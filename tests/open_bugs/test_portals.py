"""A portal of the extended protocol ends as it does in PostgreSQL 15."""

import lab
import pytest
from wire import SYNC, Wire, bind, execute, only, parse, query

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError)
LOCKING = "SELECT n FROM t FOR UPDATE"


@pytest.fixture(scope="module")
def system():
    with lab.System(workers=2) as system:
        system.connect().execute("CREATE TABLE t AS SELECT generate_series(1, 2) AS n")
        yield system


@pytest.fixture
def wire(system):
    wire = Wire(system.urls[0], 120)
    wire.ask(query("BEGIN"))
    yield wire
    wire.ask(query("ROLLBACK"))
    wire.close()


def test_a_bound_query_that_locks_rows_leaves_out_those_that_were_deleted_since(wire):
    wire.ask(parse(LOCKING), bind(portal="p"), SYNC)
    wire.ask(query("DELETE FROM t WHERE n = 1"))
    assert only("CE", wire.ask(execute("p"), SYNC)) == ["SELECT 1"]


def test_a_bound_query_that_locks_rows_outlives_a_rollback_to_a_later_savepoint(wire):
    wire.ask(parse(LOCKING), bind(portal="p"), SYNC)
    wire.ask(query("SAVEPOINT s"))
    wire.ask(execute("p", rows=1), SYNC)
    wire.ask(query("ROLLBACK TO s"))
    assert only("CE", wire.ask(execute("p"), SYNC)) == ["SELECT 1"]
