"""Bugs that the simulator shows."""

import os
import subprocess
from pathlib import Path

import pytest
from harness.local import TICKGRID

# Each with a seed that has failed it, which is tried first.
SLOW_MACHINE_SCENARIOS = {
    "GapsStayShortLongAfterALinkIsCappedWithFewTiles": 32,
    "HalfAProcessorAndSomeLossAreNamedAndRelieved": 6,
    "UnequalMachinesWithStallsAndForcedMovesAreLeftAlone": 46,
}


def assert_passes(program, test, seed):
    command = [Path(TICKGRID).with_name(program), f"--gtest_filter=*.{test}"]
    result = subprocess.run(command, env=os.environ | {"TICKGRID_SEED": str(seed)}, capture_output=True, text=True)
    assert result.returncode == 0, f"with seed {seed}: {result.stdout}"


@pytest.mark.xfail(strict=False, reason="the targets are met with little margin")
@pytest.mark.parametrize("scenario", SLOW_MACHINE_SCENARIOS)
def test_a_slow_machine_is_relieved_in_time_whatever_the_seed(scenario):
    for seed in [SLOW_MACHINE_SCENARIOS[scenario], *range(2, 42)]:
        assert_passes("slow_machine_tests", scenario, seed)


@pytest.mark.xfail(strict=False, reason="each worker of a machine is sent copies of its own")
def test_large_inputs_cost_no_rollback_on_a_slow_link_that_several_workers_share():
    """A change to the protocol gives this seed another story."""
    command = [Path(TICKGRID).with_name("simulate"), "--large-inputs", "--replay", "163"]
    result = subprocess.run(command, capture_output=True, text=True, errors="replace")
    assert result.returncode == 0, result.stdout[-200:]


@pytest.mark.xfail(strict=False, reason="those that are named cause only half of the lateness")
def test_many_links_that_are_each_a_little_too_slow_are_relieved():
    assert_passes("scenario_tests", "ManyLinksThatAreEachALittleTooSlowDoNotKeepTheRunBehind", 1)


@pytest.mark.xfail(strict=False, reason="the second is not named until the run has rolled back without the first")
def test_two_hopeless_links_stop_the_saving_for_under_a_minute():
    assert_passes("scenario_tests", "TwoUnequallyHopelessLinksStopTheSavingForUnderAMinute", 1)


@pytest.mark.xfail(strict=False, reason="a symptom must be three times as bad as on the median machine")
def test_a_starved_worker_is_named_on_a_busy_host():
    assert_passes("slow_machine_tests", "AStarvedWorkerIsNamedThoughAllAreShortOfProcessorTime", 1)


@pytest.mark.xfail(strict=False, reason="a part that is still on its way is asked of the next store as well")
def test_a_load_over_a_slow_link_is_not_sent_several_times():
    assert_passes("scenario_tests", "AWorkerThatLoadsOverASlowLinkIsSentEachByteAboutOnce", 1)


@pytest.mark.xfail(strict=False, reason="a repair has 64 KiB in flight from each store, and each loss stalls that")
def test_a_store_behind_a_slow_and_lossy_link_has_its_copies_within_a_minute():
    """A change to the protocol gives this seed another story."""
    command = [Path(TICKGRID).with_name("simulate"), "--replay", "3000388"]
    result = subprocess.run(command, capture_output=True, text=True, errors="replace")
    assert result.returncode == 0, result.stdout[-200:]


@pytest.mark.xfail(strict=False, reason="only a shipment or an overdue checkpoint shows that a link has slowed")
def test_a_move_just_after_a_cap_is_sized_for_the_slow_link():
    assert_passes("scenario_tests", "AMoveJustAfterTheLinksAreCappedMakesNoTickLate", 1)


@pytest.mark.xfail(strict=False, reason="the limits are met with little margin")
@pytest.mark.parametrize(
    "scenario, seed",
    [
        ("IsDroppedBesideAnother", 18),
        ("BetweenTheOnlyTwoWorkersIsDropped", 2),
        ("MakeAnOrderWaitForANewerTickButNotBeyondItsSpread", 3),
        ("AFrozenMachineReceivesLittleThatItDoesNotNeed", 7),
        ("AFrozenMachineReceivesLittleFromRouters", 3),
        ("AFrozenMachineReceivesLittleFromRouters", 7),
    ],
)
def test_slow_links_and_frozen_machines_keep_their_limits_with_other_seeds(scenario, seed):
    """A change to the protocol gives these seeds other stories."""
    assert_passes("scenario_tests", scenario, seed)


@pytest.mark.xfail(strict=False, reason="two long waits in a row outlast the simulator's patience")
@pytest.mark.parametrize("seed", ["1212222", "1217136"])
def test_a_run_with_a_lasting_fault_ends_in_time(seed):
    """A change to the protocol gives these seeds other stories."""
    command = [Path(TICKGRID).with_name("simulate"), "--replay", seed]
    result = subprocess.run(command, capture_output=True, text=True, errors="replace")
    assert result.returncode == 0, result.stdout[-200:]


@pytest.mark.xfail(strict=False, reason="a repair stays with a slow source")
def test_a_repair_leaves_a_slow_source_in_time():
    """A change to the protocol gives this seed another story."""
    command = [Path(TICKGRID).with_name("simulate"), "--replay", "3115212"]
    result = subprocess.run(command, capture_output=True, text=True, errors="replace")
    assert result.returncode == 0, result.stdout[-200:]


def fails_because(reason, *arguments):
    return pytest.param(arguments, id=arguments[0], marks=pytest.mark.xfail(strict=False, reason=reason))


@pytest.mark.parametrize(
    "arguments",
    [
        fails_because("a thawed aggregator shows a new leader a dead worker", "5002384", "--spot-stores"),
        fails_because("a stuck writer behind a slow link is given the checkpoint's whole timeout", "5008192"),
        fails_because("no tick runs during the save before workers are paired anew", "5011869", "--branches"),
    ],
)
def test_a_run_gets_on_within_a_minute_of_its_faults(arguments):
    """A change to the protocol gives these seeds other stories."""
    command = [Path(TICKGRID).with_name("simulate"), "--replay", *arguments]
    result = subprocess.run(command, capture_output=True, text=True, errors="replace")
    assert result.returncode == 0, result.stdout[-200:]
