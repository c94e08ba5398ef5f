"""Bugs that the simulator shows."""

import os
import subprocess
from pathlib import Path

import pytest
from harness.local import TICKGRID

# Each with the seeds that have failed it. A seed takes up to a minute on a busy host.
SLOW_MACHINE_SCENARIOS = {
    "GapsStayShortLongAfterALinkIsCappedWithFewTiles": [32],
    "HalfAProcessorAndSomeLossAreNamedAndRelieved": [14, 26, 35, 6],
    "UnequalMachinesWithStallsAndForcedMovesAreLeftAlone": [46],
}


def assert_passes(program, test, seed):
    command = [Path(TICKGRID).with_name(program), f"--gtest_filter=*.{test}"]
    result = subprocess.run(command, env=os.environ | {"TICKGRID_SEED": str(seed)}, capture_output=True, text=True)
    if "[ RUN      ]" not in result.stdout:
        raise LookupError(f"{program} has no test {test}")
    assert result.returncode == 0, f"with seed {seed}: {result.stdout}"


@pytest.mark.xfail(shows="worst_gap|balance: ", strict=False, reason="the targets are met with little margin")
@pytest.mark.parametrize("scenario", SLOW_MACHINE_SCENARIOS)
def test_a_slow_machine_is_relieved_in_time_whatever_the_seed(scenario):
    for seed in SLOW_MACHINE_SCENARIOS[scenario]:
        assert_passes("slow_machine_tests", scenario, seed)


@pytest.mark.xfail(
    shows=r"\(gap_ms\)|run\.unprotected\(\)", strict=True, reason="so many tiles take that long through one link"
)
@pytest.mark.parametrize(
    "program, scenario",
    [
        ("scenario_tests", "ALargeShardLeavesASlowedLinkWithoutALateTick"),
        ("scenario_tests", "ALargeShardBehindThinLinksIsProtectedAgainWithinHalfAMinute"),
        ("rebuild_tests", "ALargeShardIsRebuiltBehindThinLinksWithinTwoSeconds"),
    ],
)
def test_large_shards_keep_the_limits_of_time(program, scenario):
    for seed in 1, 2:
        assert_passes(program, scenario, seed)


@pytest.mark.xfail(shows="the crew waits for a link", strict=False, reason="K24: only members greet each other")
def test_a_cut_between_the_crew_and_another_survivor_is_soon_noticed():
    assert_passes("rebuild_tests", "APathBetweenTheCrewAndAnotherSurvivorIsSoonFound", 1)


@pytest.mark.xfail(shows="no crew can start from", strict=True, reason="K161: the sent logs are forgotten too soon")
def test_two_losses_before_the_third_copies_cost_no_rollback():
    assert_passes("rebuild_tests", "TwoLossesBeforeTheThirdCopiesCostNoRollback", 1)


@pytest.mark.xfail(shows=r"\(gap_ms\)", strict=True, reason="the fault is told from a stall only by waiting")
@pytest.mark.parametrize(
    "program, scenario",
    [
        ("scenario_tests", "BothPathsBetweenTwoPairsAreCutWithoutALateTick"),
    ],
)
def test_a_cut_path_is_soon_noticed(program, scenario):
    """A link that has been stalled for long may happen to break just as it is needed."""
    for seed in 1, 2, 3:
        assert_passes(program, scenario, seed)


@pytest.mark.xfail(
    shows=r"saves_beyond\(108", strict=True, reason="it waits for a periodic checkpoint, and each fills the link"
)
def test_the_last_tick_is_saved_within_a_minute_behind_a_full_link():
    assert_passes("scenario_tests", "TheLastTickIsSavedWithinAMinuteBehindAFullLink", 1)


@pytest.mark.xfail(
    shows="least_reserve", strict=True, reason="the new table waits until every sealed tick is published"
)
def test_a_quick_rebuild_leaves_most_of_a_long_reserve() -> None:
    assert_passes("rebuild_tests", "AQuickRebuildLeavesMostOfALongReserve", 1)


@pytest.mark.xfail(shows="alone_ms", strict=True, reason="the gateway's pause ignores the time to send an answer")
def test_a_reader_of_large_windows_leaves_an_unpaced_run_most_of_its_speed():
    assert_passes("scenario_tests", "AReaderOfLargeWindowsLeavesAnUnpacedRunMostOfItsSpeed", 1)


@pytest.mark.xfail(shows=r"gap_ms", strict=False, reason="a slice of a sparse patch ships more than was planned")
@pytest.mark.parametrize("seed", [5, 15])
def test_a_fast_fire_behind_thin_links_makes_no_tick_late_with_other_seeds(seed, monkeypatch):
    monkeypatch.setenv("TICKGRID_REBUILDS", "1")
    assert_passes("scenario_tests", "AFireThatGrowsFastBehindThinLinksMakesNoTickLate", seed)


@pytest.mark.xfail(shows=r"run\.relieved|run_ticks", strict=False, reason="the worst link is near the judges' limits")
@pytest.mark.parametrize("seed", [3, 9])
def test_the_worst_of_many_busy_links_is_spared_with_other_seeds(seed):
    assert_passes("scenario_tests", "SparesTheWorstOfManyBusyLinks", seed)


@pytest.mark.xfail(shows=r"\.lag", strict=True, reason="those that are named cause only half of the lateness")
def test_many_links_that_are_each_a_little_too_slow_are_relieved():
    assert_passes("scenario_tests", "ManyLinksThatAreEachALittleTooSlowDoNotKeepTheRunBehind", 1)


@pytest.mark.xfail(
    shows="victims_share", strict=True, reason="a symptom must be three times as bad as on the median machine"
)
def test_a_starved_worker_is_named_on_a_busy_host():
    assert_passes("slow_machine_tests", "AStarvedWorkerIsNamedThoughAllAreShortOfProcessorTime", 1)


@pytest.mark.xfail(
    shows="Value of: is_repaired_within_a_minute",
    strict=True,
    reason="a repair has 64 KiB in flight from each store, and each loss stalls that",
)
def test_a_store_behind_a_slow_and_lossy_link_has_its_copies_within_a_minute():
    assert_passes("scenario_tests", "ALossyLinkCarriesAStoresCopiesWithinAMinute", 1)


@pytest.mark.xfail(
    shows=r"run_ticks\(40\)",
    strict=True,
    reason="only a shipment or an overdue checkpoint shows that a link has slowed",
)
def test_a_move_just_after_a_cap_is_sized_for_the_slow_link():
    """Whether a large move falls just after the cap is chance, and a change to the protocol tosses it again."""
    for seed in range(2, 10):
        assert_passes("scenario_tests", "AMoveJustAfterTheLinksAreCappedMakesNoTickLate", seed)


@pytest.mark.xfail(
    shows=r"saves_soon|order->spread|\.extra", strict=False, reason="the limits are met with little margin"
)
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


@pytest.mark.xfail(
    shows="FAILED: progress", strict=False, reason="two long waits in a row outlast the simulator's patience"
)
@pytest.mark.parametrize("seed", ["1212222", "1217136"])
def test_a_run_with_a_lasting_fault_ends_in_time(seed):
    """A change to the protocol gives these seeds other stories."""
    command = [Path(TICKGRID).with_name("simulate"), "--replay", seed]
    result = subprocess.run(command, capture_output=True, text=True, errors="replace")
    assert result.returncode == 0, result.stdout[-200:]


@pytest.mark.xfail(shows="FAILED: progress", strict=False, reason="a repair stays with a slow source")
def test_a_repair_leaves_a_slow_source_in_time():
    """A change to the protocol gives this seed another story."""
    command = [Path(TICKGRID).with_name("simulate"), "--replay", "3115212"]
    result = subprocess.run(command, capture_output=True, text=True, errors="replace")
    assert result.returncode == 0, result.stdout[-200:]


@pytest.mark.xfail(shows="FAILED: progress", strict=False, reason="the run waits for its operator")
@pytest.mark.parametrize("options", ["911000071 --routed"])
def test_a_run_goes_on_after_half_of_its_stores_have_gone(options):
    """A change to the protocol gives these seeds other stories."""
    command = [Path(TICKGRID).with_name("simulate"), "--replay", *options.split()]
    result = subprocess.run(command, capture_output=True, text=True, errors="replace")
    assert result.returncode == 0, result.stdout[-200:]


@pytest.mark.xfail(
    shows=r"run_ticks\(40\)", strict=True, reason="no tick runs during the save before workers are paired anew"
)
def test_ticks_go_on_during_a_slow_save_before_a_pairing():
    assert_passes("scenario_tests", "ANewPartnerHoldsUpNoTicksOfASlowReplica", 1)


@pytest.mark.xfail(
    shows="Value of: saves_without_a_worker", strict=True, reason="the worker is given tiles again, and keeps them"
)
def test_ticks_are_saved_though_the_leader_changes_every_three_seconds() -> None:
    scenario = "TicksAreSavedWithoutAWorkerThatReachesNoStoreThoughTheLeaderChangesEveryThreeSeconds"
    assert_passes("scenario_tests", scenario, 1)


@pytest.mark.xfail(
    shows=r"\(gap_ms\)", strict=True, reason="some probe gets through, so the leader waits for its deadline"
)
@pytest.mark.parametrize(
    "scenario",
    ["APathThatCarriesProbesButNoFramesCostsOneShortHalt", "PathsThatAreCutOneWayUnderTheRouterCostOneShortHalt"],
)
def test_a_path_that_is_partly_cut_costs_one_short_halt(scenario):
    assert_passes("scenario_tests", scenario, 1)


@pytest.mark.xfail(shows=r"\(pause_in_saving_ms\(true\)\) <", strict=True, reason="it looks like a slow link")
def test_a_path_that_loses_only_chunks_is_found_as_soon_as_a_cut_one():
    assert_passes("scenario_tests", "APathThatCarriesProbesButNoChunksStopsTheSavingNoLongerThanACutOne", 1)


@pytest.mark.xfail(shows="it has rolled back", strict=True, reason="the run goes on without it after 6 s")
def test_a_worker_that_is_cut_off_for_a_while_costs_no_rollback():
    assert_passes("scenario_tests", "AWorkerThatIsCutOffForFifteenSecondsCostsNoRollback", 1)


@pytest.mark.xfail(shows="the live input is late", strict=True, reason="its trial adds each of those again")
def test_planned_inputs_do_not_delay_a_live_one():
    assert_passes("scenario_tests", "PlannedInputsThatDoNotCommuteDoNotDelayALiveOne", 1)


@pytest.mark.xfail(shows="the replacement is displaced", strict=True, reason="no one process has links from both")
def test_a_replaced_machine_behind_another_aggregator_displaces_no_worker():
    assert_passes("scenario_tests", "AReplacedMachineBehindAnotherAggregatorDisplacesNoWorker", 1)
