"""Bugs that the simulator shows."""

import os
import subprocess
from pathlib import Path

import pytest
from harness.local import TICKGRID

# Each with a seed that has failed it, which is tried first.
SLOW_MACHINE_SCENARIOS = {
    "GapsStayShortLongAfterALinkIsCappedWithFewTiles": 14,
    "HalfAProcessorAndSomeLossAreNamedAndRelieved": 27,
    "UnequalMachinesWithStallsAndForcedMovesAreLeftAlone": 46,
}


def assert_passes(program, test, seed=1):
    command = [Path(TICKGRID).with_name(program), f"--gtest_filter=*.{test}"]
    result = subprocess.run(command, env=os.environ | {"TICKGRID_SEED": str(seed)}, capture_output=True, text=True)
    assert result.returncode == 0, f"with seed {seed}: {result.stdout}"


@pytest.mark.xfail(strict=False, reason="the targets are met with little margin")
@pytest.mark.parametrize("scenario", SLOW_MACHINE_SCENARIOS)
def test_a_slow_machine_is_relieved_in_time_whatever_the_seed(scenario):
    for seed in [SLOW_MACHINE_SCENARIOS[scenario], *range(2, 42)]:
        assert_passes("slow_machine_tests", scenario, seed)


@pytest.mark.xfail(strict=False, reason="each machine is dropped in turn in favour of the other")
def test_two_hopeless_links_do_not_take_turns():
    assert_passes("scenario_tests", "TwoFarTooSlowLinksDoNotTakeTurnsIfTheGridNeedsOneOfThem")


@pytest.mark.xfail(strict=False, reason="the leader sees no progress until the whole of a large bulletin has arrived")
@pytest.mark.parametrize("seed", [219, 342, 495])
def test_large_inputs_reach_every_worker_once_and_get_none_evicted(seed):
    """A change to the protocol gives these seeds other stories. About one seed in 200 fails."""
    command = [Path(TICKGRID).with_name("simulate"), "--large-inputs", "--replay", str(seed)]
    result = subprocess.run(command, capture_output=True, text=True, errors="replace")
    assert result.returncode == 0, result.stdout[-200:]
