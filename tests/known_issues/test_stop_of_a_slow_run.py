"""A stop that names a tick which the run does not reach."""

import subprocess
from pathlib import Path

import pytest
from harness.local import TICKGRID


@pytest.mark.xfail(
    strict=False, reason="the answer is due before the tick is computed, and an overflow gives no warning"
)
def test_a_stop_of_a_slow_run_names_the_tick_before_an_overflow():
    command = [Path(TICKGRID).with_name("transcripts"), Path(__file__).with_name("stop-of-a-slow-run.txt")]
    result = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert result.returncode == 0, result.stdout[-200:]
