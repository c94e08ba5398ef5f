"""Seeds of the simulator that break one of its checks. A change to the protocol gives them other stories."""

import subprocess
from pathlib import Path

import pytest
from harness.local import TICKGRID


def failing(options, check, reason):
    return pytest.param(options, marks=pytest.mark.xfail(shows=f"FAILED: {check}", strict=False, reason=reason))


@pytest.mark.parametrize(
    "options",
    [
        failing("920004368 --rebuilds", "not-early", "a tick shows early after three rollbacks"),
    ],
)
def test_a_seed_passes(options):
    command = [Path(TICKGRID).with_name("simulate"), "--replay", *options.split()]
    result = subprocess.run(command, capture_output=True, text=True, errors="replace")
    assert result.returncode == 0, result.stdout[result.stdout.rfind("FAILED: ") :][:200]
