"""A worker's files are copied ahead of its move only if they are intact."""

import contextlib
import subprocess

import pytest
from lab import BINARY, System, wait_until


@pytest.mark.xfail(strict=True, raises=subprocess.TimeoutExpired)
def test_a_worker_moves_although_a_truncated_table_had_a_damaged_file():
    with System(workers=2) as system, contextlib.ExitStack() as stack:
        system.connect().execute(
            "CREATE TABLE sale AS SELECT n, md5(n::text) FROM generate_series(1, 300000) n"
        )
        system.run("down")
        for path in wait_until(lambda: [*system.dir.glob("worker-*/*/*.segment")], 1, "files"):
            data = bytearray(path.read_bytes())
            data[len(data) // 2] ^= 1
            path.write_bytes(data)
        system.up()
        system.connect().execute("TRUNCATE sale")

        file, second = system.dir / "larger.toml", System()
        stack.push(second)
        text = (system.dir / "topology.toml").read_text().replace("workers = 2", "workers = 1")
        port = second.flags[second.flags.index("--port") + 1]
        file.write_text(
            f'{text}[[machine]]\nhost = "127.0.0.2"\ndirectory = "{second.dir}"\n'
            f"workers = 1\nnode_port = {port}\n"
        )
        up = [BINARY, "up", "--topology", file, "--machine", "127.0.0.2", "--detach"]
        subprocess.run(up, check=True)
        system.run("resize", "--topology", file, check=False, timeout=15)
