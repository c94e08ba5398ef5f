"""Has spin visit every state of witness.pml at a few sizes, and find each mistake that is planted in it."""

import re

import pytest
from test_protocol import verify

MISTAKES = {
    "BUG_ANY_MAJORITY": "acknowledged",
    "BUG_NO_ROLL_CALL": "acknowledged",
    "BUG_ONE_OLD_DISK STORES=5": "acknowledged",
    "BUG_DEPOSED_LEADER_VOUCHES": "acknowledged",
    "BUG_EMPTY_STORES_CONFIRM ENTRIES=2": "acknowledged",
    "BUG_SNAPSHOT_HOLDS_THE_MEMORY": "acknowledged",
    "BUG_MAJORITY_ACKNOWLEDGES MARGIN=1": "acknowledged",
    "BUG_OLDER_LOG_HAS_MARGIN MARGIN=1 OLDER_ENTRIES=1 ENTRIES=1": "acknowledged",
    "BUG_NO_CHECK_BEFORE_BASE": "writer|acknowledged",
    "BUG_WITNESS_BEFORE_BYTES SALVAGE": "kept",
    "BUG_SALVAGE_FROM_ANY_MAJORITY SALVAGE ENTRIES=2": "kept",
    "BUG_SALVAGE_OVERLOOKS_A_FORK SALVAGE": "kept",
}
SIZES = ["STORES=3 ENTRIES=3", "STORES=4 ENTRIES=2", "STORES=5 ENTRIES=1"]
SIZES += ["STORES=3 ENTRIES=2 SALVAGE", "STORES=4 ENTRIES=1 SALVAGE"]
SIZES += ["STORES=3 ENTRIES=2 MARGIN=1 OLDER_ENTRIES=1", "STORES=4 ENTRIES=1 MARGIN=1 SALVAGE"]


@pytest.mark.parametrize("size", SIZES)
def test_no_acknowledged_entry_is_lost_unnoticed(tmp_path, size):
    printed = verify(tmp_path, "witness", size, "-O1")
    assert "errors: 0" in printed, printed
    assert not re.search("Search not completed|depth too small", printed), printed


@pytest.mark.parametrize("mistake", MISTAKES)
def test_a_planted_mistake_is_found(tmp_path, mistake):
    printed = verify(tmp_path, "witness", mistake if "ENTRIES" in mistake else f"ENTRIES=1 {mistake}", "-O1")
    assert re.search(f"assertion violated.*({MISTAKES[mistake]})", printed), printed


# The margins of witness_quorum.hpp begin at 16 and 20 stores. witness_quorum_test.cpp has their sums up to 5,000.
def test_no_change_of_the_witnesses_hides_an_acknowledged_entry(tmp_path):
    printed = verify(tmp_path, "witness_change", "MOST=40", "-O1")
    assert "errors: 0" in printed, printed
    assert not re.search("Search not completed|depth too small", printed), printed


@pytest.mark.parametrize(
    "mistake",
    [
        "BUG_NEW_QUORUM_COUNTS_AT_ONCE ONLY_RETIREMENTS MOST_CHANGED=1 FEWEST=4 MOST=4",
        "BUG_NEW_QUORUM_COUNTS_AT_ONCE ONLY_RETIREMENTS MOST_CHANGED=1 FEWEST=20 MOST=20",
        "BUG_NEW_QUORUM_COUNTS_AT_ONCE FEWEST=3 MOST=5",
        "BUG_BARE_MAJORITY_WITNESSES_A_CHANGE FEWEST=20 MOST=20",
        "BUG_EMPTY_DISK_IS_THE_ONE_BAD_DISK FEWEST=3 MOST=3 MOST_CHANGED=0",
    ],
)
def test_a_mistake_in_changing_the_witnesses_is_found(tmp_path, mistake):
    printed = verify(tmp_path, "witness_change", mistake, "-O1")
    assert re.search("assertion violated.*listed", printed), printed
