"""A cursor gives no number that it drew ahead, and that has been given since."""

import pytest
from lab import System, outcome


@pytest.mark.xfail(strict=True, raises=AssertionError)
@pytest.mark.parametrize("case", ["held", "own_restart", "back_and_forth"])
def test_no_number_is_given_twice(case):
    with System(workers=2) as system:
        reader, other = system.connect(), system.connect()
        other.execute("CREATE SEQUENCE s")
        hold = "WITH HOLD" if case == "held" else ""
        reader.execute(
            f"BEGIN; DECLARE c CURSOR {hold} FOR SELECT nextval('s') FROM generate_series(1, 6)"
        )
        assert outcome(reader, "FETCH 3 c") == [(1,), (2,), (3,)]
        if case == "own_restart":
            other = reader
        other.execute("ALTER SEQUENCE s RESTART 4" if other is reader else "SELECT setval('s', 3)")
        assert outcome(other, "SELECT nextval('s')") == [(4,)]
        if case == "back_and_forth":
            other.execute("SELECT setval('s', 100)")
        rest = outcome(reader, "FETCH 3 c")
        assert rest == "40001" or (4,) not in rest
