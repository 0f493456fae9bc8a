"""A user with no grants must not be able to keep more on disk than temporary_quota allows."""

import contextlib
from pathlib import Path

import pytest

import lab


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_held_cursors_keep_no_more_on_disk_than_the_temporary_quota():
    with lab.System(workers=2, temporary_quota="1MiB") as system, system.connect() as admin:
        admin.execute("CREATE USER nobody")
        with system.connect(user="nobody") as nobody:
            lab.outcome(
                nobody,
                "DECLARE c CURSOR WITH HOLD FOR "
                "SELECT g || repeat('x', 1000) FROM generate_series(1, 200000) g",
            )
            # The spool is open, but has no name.
            held = 0
            for file in Path(f"/proc/{system.node('gateway-0')['pid']}/fd").iterdir():
                with contextlib.suppress(OSError):
                    held += file.stat().st_size if str(file.readlink()).endswith("(deleted)") else 0
            assert held < 64 << 20, f"an idle session holds {held >> 20} MiB of the gateway's disk"
