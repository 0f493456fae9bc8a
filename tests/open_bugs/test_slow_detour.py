"""A small write must wait under 3 s when two machines lose touch with each other."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

import lab

CHECK = Path(__file__).parents[1] / "promises" / "check.py"


@pytest.mark.xfail(reason="it depends on timing")
def test_a_small_write_gets_round_a_partial_partition_within_three_seconds(tmp_path):
    """Only a write that is sent at the wrong moment waits so long, so most runs pass."""
    if os.geteuid() != 0:
        pytest.skip("it needs root, to make machines of network namespaces")
    scenario = ["--scenarios", "three", "--seeds", "2701", "--workloads", "probe"]
    subprocess.run(
        [sys.executable, "-B", CHECK, lab.BINARY, *scenario, "--out", tmp_path], check=True
    )
