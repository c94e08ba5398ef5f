"""Bugs that the simulator shows."""

import os
import subprocess
from pathlib import Path

import pytest
from harness.local import TICKGRID

SLOW_MACHINE_SCENARIOS = [
    "GapsStayShortLongAfterALinkIsCappedWithFewTiles",
    "HalfAProcessorAndSomeLossAreNamedAndRelieved",
    "UnequalMachinesWithStallsAndForcedMovesAreLeftAlone",
]


def assert_passes(program, test, seed=1):
    command = [Path(TICKGRID).with_name(program), f"--gtest_filter=*.{test}"]
    result = subprocess.run(command, env=os.environ | {"TICKGRID_SEED": str(seed)}, capture_output=True, text=True)
    assert result.returncode == 0, f"with seed {seed}: {result.stdout}"


@pytest.mark.xfail(strict=False, reason="no worker is blamed for these stalls")
@pytest.mark.parametrize(
    "scenario", ["AWorkerWhoseReportsAreLostHaltsTheRun", "MostWorkersCannotLoadAndTheRestAreNotTried"]
)
def test_the_run_does_without_workers_that_hold_it_up(scenario):
    assert_passes("known_issue_scenarios", scenario)


@pytest.mark.xfail(strict=False, reason="a finished run names only a lasting shortage of workers, memory or stores")
def test_a_finished_run_that_cannot_answer_says_why():
    assert_passes("known_issue_scenarios", "AFinishedRunWithNewCoordinatorsAndNoWorkersGivesNoReason")


@pytest.mark.xfail(strict=False, reason="the targets are met with little margin")
@pytest.mark.parametrize("scenario", SLOW_MACHINE_SCENARIOS)
def test_a_slow_machine_is_relieved_in_time_whatever_the_seed(scenario):
    for seed in range(2, 42):
        assert_passes("slow_machine_tests", scenario, seed)
