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
        failing("920019619 --indirect --rebuilds", "inputs", "empty stores agree with a log that was never witnessed"),
        failing("920011778 --log-loss --many-stores", "state", "the lost entries had retired a store"),
        failing("920011075", "saved", "a new leader gives up a checkpoint that was not yet announced"),
        failing("920012228 --routed", "progress", "a third copy comes late"),
        failing("920020654 --large-inputs", "no-pile-up", "a schedule is sent a third time"),
        failing("920021194 --large-inputs", "no-pile-up", "a schedule is sent a third time"),
    ],
)
def test_a_seed_passes(options):
    command = [Path(TICKGRID).with_name("simulate"), "--replay", *options.split()]
    result = subprocess.run(command, capture_output=True, text=True, errors="replace")
    assert result.returncode == 0, result.stdout[result.stdout.rfind("FAILED: ") :][:200]
