"""Has spin visit every state of protocol.pml at a few sizes, and find each mistake that is planted in it."""

import re
import subprocess
from pathlib import Path

import pytest

MODEL = Path(__file__).with_name("protocol.pml")
SIZES = [
    "TICKS=2 TERMS=3 CUTOVERS=2",
    "TICKS=3 TERMS=1",
    "TICKS=3 CUTOVERS=2 INPUTS=0 CHECKPOINTS=0",
    "TICKS=2 SAVES=2",
]
# Each is looked for with only the features that it needs, and must break the assertion that has these words.
MISTAKES = {
    "BUG_NO_FENCING INPUTS=0": "next_owner|stepped_range|holds_range",
    "BUG_TELL_BEFORE_WRITE INPUTS=0": "next_owner|stepped_range|holds_range",
    "BUG_STALE_FIRST_READ CUTOVERS=0": "ignited|input_tick",
    "BUG_RUN_BEFORE_SEAL": "next_owner|holds_range",
    "BUG_CUTOVER_IN_SEALED_TICK": "next_owner|holds_range",
    "BUG_INPUT_IN_REPLAYED_TICK": "input_tick>highest_published",
    "BUG_FRAME_OF_OLD_GENERATION": "next_owner|stepped_range",
    "BUG_SNAPSHOT_BEFORE_MARKER": "holds_range|checkpoint_tick",
    "BUG_MANIFEST_ON_MINORITY": "synced",
    "BUG_PARTS_OF_FIRST_SAVE_COUNT SAVES=2 INPUTS=0": "synced",
    "BUG_SECOND_SAVE_OF_A_TICK_LEFT SAVES=2 INPUTS=0 TICKS=3": "checkpoint_tick",
}


def verify(folder, definitions, model=MODEL):
    def run(*command):
        return subprocess.run(command, cwd=folder, check=True, stdout=subprocess.PIPE, text=True).stdout

    run("spin", *(f"-D{name}" for name in definitions.split()), "-a", model)
    run("gcc", "-O1", "-w", "-DSAFETY", "-DNOREDUCE", "-DCOLLAPSE", "pan.c", "-o", "pan")
    return run("./pan", "-n", "-w23")


@pytest.mark.parametrize("size", SIZES)
def test_no_state_breaks_a_promise(tmp_path, size):
    printed = verify(tmp_path, size)
    assert "errors: 0" in printed, printed
    assert not re.search("Search not completed|depth too small", printed), printed


@pytest.mark.parametrize("mistake", MISTAKES)
def test_a_planted_mistake_is_found(tmp_path, mistake):
    printed = verify(tmp_path, mistake if "TICKS" in mistake else f"TICKS=2 {mistake}")
    assert re.search(f"assertion violated.*({MISTAKES[mistake]})", printed), printed
