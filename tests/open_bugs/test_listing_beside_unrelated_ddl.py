"""A query of the catalog fails no transaction that it has nothing to do with."""

import threading

import pytest
from lab import System, outcome


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_a_copy_commits_beside_an_opaque_listing_of_another_name():
    with System(workers=2) as system, system.connect() as copier, system.connect() as other:
        other.execute("CREATE TABLE source (k int PRIMARY KEY); INSERT INTO source VALUES (1)")
        copier.execute("BEGIN; CREATE TABLE fresh AS TABLE source")
        other.execute("INSERT INTO source VALUES (2)")
        other.execute("SELECT to_regclass('absent') FROM source")
        assert outcome(copier, "COMMIT") == "COMMIT"


# Not strict, since one check of the listing may fall between two changes.
@pytest.mark.xfail(strict=False, raises=AssertionError)
def test_a_reader_of_rows_and_of_the_catalog_commits_beside_constant_ddl():
    with System(workers=2) as system, system.connect() as tool, system.connect() as other:
        tool.execute("CREATE TABLE t (k int PRIMARY KEY)")
        done = threading.Event()

        def define():
            while not done.wait(0.01):
                other.execute("SELECT to_regclass('theirs'); CREATE VIEW theirs AS SELECT 1")
                other.execute("DROP VIEW theirs")

        thread = threading.Thread(target=define)
        thread.start()
        # It takes longer than a change to the catalog does, as any listing may on a busy gateway.
        slow = "SELECT to_regclass('mine'), max(md5(n::text)) FROM generate_series(1, 200000) n"
        statements = ["BEGIN", slow, "TABLE t", "CREATE TABLE mine (k int)", "COMMIT"]
        told = [outcome(tool, it) for it in statements]
        done.set()
        thread.join()
        assert told[-1] == "COMMIT"
