"""A query of the catalog counts as a read of all of it, so unrelated transactions get 40001."""

import pytest

import lab
from lab import outcome


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_two_tools_that_each_look_for_their_own_table_both_create_it():
    with lab.System(workers=2) as system:
        tools = {"one": system.connect(), "other": system.connect()}
        for name, tool in tools.items():
            tool.execute("BEGIN")
            assert outcome(tool, f"SELECT 1 FROM pg_class WHERE relname = '{name}'") == []
            tool.execute(f"CREATE TABLE {name} (k int)")
        assert [outcome(tool, "COMMIT") for tool in tools.values()] == ["COMMIT", "COMMIT"]
