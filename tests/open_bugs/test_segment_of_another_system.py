"""`check` replaces a segment that is not the one that its slice wrote."""

import pytest

import lab


def segments_of(system, value):
    with system.connect() as connection:
        connection.execute("CREATE TABLE t (k int PRIMARY KEY, v int)")
        connection.execute(f"INSERT INTO t SELECT n, {value} FROM generate_series(1, 200000) n")
    system.run("down")
    found = system.dir.glob("worker-0/slice-*/*.parquet")
    return {path.relative_to(system.dir): path.read_bytes() for path in found}


# Not strict, since the two systems have to give a segment the same name.
@pytest.mark.xfail(strict=False, raises=AssertionError)
def test_check_replaces_a_segment_of_another_system():
    with lab.System(workers=2) as other:
        theirs = segments_of(other, 7)
    with lab.System(workers=2) as system:
        for name in segments_of(system, 1).keys() & theirs.keys():
            (system.dir / name).write_bytes(theirs[name])
        system.up()
        system.run("check", check=False)
        system.run("check")
