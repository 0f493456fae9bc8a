"""Runs of the simulator that fail. A seed becomes another run when the protocol changes, so a pass
here proves no fix."""

import subprocess
from pathlib import Path

import pytest

import lab

SIMULATOR = Path(lab.BINARY).with_name("understudy-sim")


def simulate(seed):
    run = subprocess.run([SIMULATOR, "--seed", str(seed)], capture_output=True, text=True)
    assert run.returncode == 0, run.stdout


@pytest.mark.xfail(reason="it depends on timing")
def test_every_slice_comes_back_when_a_lossy_machine_is_destroyed_just_after_another_returns():
    simulate(10_000_001_198)


@pytest.mark.xfail(reason="it depends on timing")
def test_a_worker_that_is_cut_off_from_its_peers_stalls_nobody_for_three_seconds():
    simulate(5_001_469)
