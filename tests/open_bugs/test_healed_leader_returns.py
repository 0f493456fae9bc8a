"""A machine that led the council when it was cut off never learns that it has been healed."""

import json
import os
import random
import subprocess
import sys
from pathlib import Path

import lab
import pytest

PROMISES = Path(__file__).parents[1] / "promises"
SANDBOX = ["unshare", "--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child"]


def cut_off_the_leader(out):
    """This runs in namespaces of its own, on the machines of the check of the promises."""
    from healing import Director
    from machines import Shape, System

    shape = Shape((1, 1, 1, 0), cluster_size=3, members=3, settings=(("heal_after", "3s"),))
    with System(lab.BINARY, None, shape, out) as system:
        director = Director(system, random.Random(1), out)
        director.rest(3, 3)
        director.heal("cut off", leader=True)


@pytest.mark.xfail(strict=False, raises=AssertionError)
def test_its_old_processes_end_once_its_network_is_restored(tmp_path):
    if os.geteuid() or subprocess.run([*SANDBOX, "losetup", "--find"]).returncode:
        pytest.skip("it needs root, namespaces and loop devices")
    command = [*SANDBOX, "sh", "-c", '"$@"; exit', "-", sys.executable, "-B", __file__, tmp_path]
    subprocess.run(command, check=True, env=os.environ | {"PYTHONPATH": str(PROMISES)})
    events = map(json.loads, (tmp_path / "events.jsonl").read_text().splitlines())
    assert [it["got"] for it in events if it.get("claim") == "former-seat-stays"] == [[]]


if __name__ == "__main__":
    cut_off_the_leader(Path(sys.argv[1]))
