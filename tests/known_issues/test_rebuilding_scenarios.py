"""Simulated scenarios that pass in a run that rolls back, and fail in one that rebuilds."""

import os
import subprocess
from pathlib import Path

import pytest
from harness.local import TICKGRID

FAILURES = {
    "FarTooSlowLink.ThatTheGridNeedsGoesOnSavingWhileAnotherStaysEvicted": (
        "Value of: run.saves_beyond(",
        'Expected equality of these values:\n  run.events["generation_over"]',
    ),
    "OneCoreMachines.AFrozenMachineReceivesLittleFromRouters": (
        "Expected: (frozen.extra",
        "Expected: (frozen.upkeep",
        "Expected: (double(frozen.extra",
        "Expected: (double(usual.extra",
    ),
    "Eviction.ALinkThatMakesEachTickTakeASecondIsEvictedWithinFive": ("Value of: run.relieved",),
    "SlowLink.CarriesEachByteOfALoadAboutOnce": ("Expected: (sent_bytes) <=",),
}


@pytest.mark.xfail(shows="assert not failures", strict=False, reason="a crew loads first; other causes are not known")
@pytest.mark.parametrize("seed", ["1", "5"])
@pytest.mark.parametrize("scenario", FAILURES)
def test_it_passes_in_a_run_that_rebuilds(scenario: str, seed: str) -> None:
    """Each fails with one of these seeds at least. A change to the protocol gives them other stories."""
    command = [Path(TICKGRID).with_name("scenario_tests"), f"--gtest_filter={scenario}"]
    environment = os.environ | {"TICKGRID_REBUILDS": "1", "TICKGRID_SEED": seed}
    result = subprocess.run(command, capture_output=True, text=True, env=environment)
    assert "1 test from 1 test suite ran" in result.stdout
    failures = result.stdout.split(": Failure\n")[1:]
    assert all(failure.startswith(FAILURES[scenario]) for failure in failures), result.stdout
    assert not failures
