"""Neither DDL nor a query of the catalog fails a transaction that it has nothing to do with."""

import threading

import pytest
from lab import System, outcome

# It takes longer than a change to the catalog does, as any listing may on a busy gateway.
SLOW_LISTING = """SELECT to_regclass('mine'), count(DISTINCT md5(n::text))
    FROM generate_series(1, 100000) n"""


# Not strict, since one check of the listing may fall between two changes.
@pytest.mark.xfail(strict=False, raises=AssertionError)
@pytest.mark.parametrize("change", ["CREATE TABLE mine (k int)", "INSERT INTO t VALUES (1)"])
def test_a_listing_writer_commits_beside_constant_ddl(change):
    with System(workers=2) as system, system.connect() as tool, system.connect() as other:
        tool.execute("CREATE TABLE t (k int PRIMARY KEY)")
        done = threading.Event()

        def define():
            while not done.wait(0.01):
                other.execute("CREATE VIEW theirs AS SELECT 1")
                other.execute("DROP VIEW theirs")

        thread = threading.Thread(target=define)
        thread.start()
        told = [outcome(tool, it) for it in ("BEGIN", SLOW_LISTING, change, "COMMIT")]
        done.set()
        thread.join()
        assert told[-1] == "COMMIT"


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_a_copy_commits_beside_an_opaque_listing_of_another_name():
    with System(workers=2) as system, system.connect() as copier, system.connect() as other:
        other.execute("CREATE TABLE source (k int PRIMARY KEY); INSERT INTO source VALUES (1)")
        copier.execute("BEGIN; CREATE TABLE fresh AS TABLE source")
        other.execute("INSERT INTO source VALUES (2)")
        other.execute("SELECT to_regclass('absent') FROM source")
        assert outcome(copier, "COMMIT") == "COMMIT"
