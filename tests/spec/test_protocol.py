"""Has spin visit every state of each model at a few sizes, and find each mistake that is planted in it."""

import re
import subprocess
from pathlib import Path

import pytest

UNDOUBTED = "CLAIM_NO_SAVED_TICK_IS_DOUBTED ROLLBACKS=0"
ONE_REPLICA = "PAIRS=0 CORRUPTIONS=0 DROPS=0"
SIZES = {
    "protocol": [
        "TICKS=2 TERMS=3 CUTOVERS=2",
        "TICKS=3 TERMS=1",
        "TICKS=3 CUTOVERS=2 INPUTS=0 CHECKPOINTS=0",
        "TICKS=2 SAVES=2",
        "TICKS=2 RESERVE=1",
        "TICKS=2 NEW_DISKS=1 INPUTS=0",
    ],
    "replica_delivery": [
        "TICKS=2 FAULTS=2",
        "TICKS=3 FAULTS=1",
    ],
    "rebuild": ["TICKS=4 DOUBTS=1", "TICKS=3", "TICKS=3 FORWARDS=1"],
    "replica_agreement": [
        "ROLLBACKS=0 GATEWAY_RESTARTS=1",
        "PAIRS=1 TICKS=3 ROLLBACKS=0",
        "PAIRS=1 DROPS=1",
        "PUBLISH_ONLY_RECORDS CLAIM_ONLY_A_DROPPED_PARTNER_HIDES_AN_ERROR PAIRS=1 ROLLBACKS=0 GATEWAY_RESTARTS=1",
        "GATEWAY_REMEMBERS CLAIM_ONLY_A_DROPPED_PARTNER_HIDES_AN_ERROR PAIRS=1 ROLLBACKS=0 GATEWAY_RESTARTS=1",
        "RECOMPUTE_BEFORE_SAVING CLAIM_NO_WRONG_TICK_IS_SAVED PAIRS=1 ROLLBACKS=0",
        f"{UNDOUBTED} GATEWAY_STAYS NEVER_RESTS",
        f"{UNDOUBTED} GATEWAY_STAYS NEVER_RESTS PAIRS=1 TICKS=3",
        "PAIRS=1 DROPS=0 GATEWAY_RESTARTS=1",
        f"{ONE_REPLICA} INPUTS=1 GATEWAY_RESTARTS=1 TAKEOVERS=1",
    ],
}
# Each is looked for with only the features that it needs, and must break the assertion that has these words. A CLAIM is
# not a mistake but a promise that the design does not keep, and its counterexample shows that an exception is needed.
MISTAKES = {
    "protocol": {
        "BUG_NO_FENCING INPUTS=0": "next_owner|stepped_range|holds_range",
        "BUG_TELL_BEFORE_WRITE INPUTS=0": "next_owner|stepped_range|holds_range",
        "BUG_STALE_FIRST_READ CUTOVERS=0": "ignited|input_tick",
        "BUG_RUN_BEFORE_SEAL": "next_owner|holds_range",
        "BUG_CUTOVER_IN_SEALED_TICK": "next_owner|holds_range",
        "BUG_INPUT_IN_REPLAYED_TICK": "input_tick>highest_published",
        "BUG_INPUT_IN_RESERVE RESERVE=1": "input_tick>highest_whole",
        "BUG_WHOLE_TICK_IS_SAVED RESERVE=1": "checkpoint_tick<=highest_published",
        "BUG_FRAME_OF_OLD_GENERATION": "next_owner|stepped_range",
        "BUG_SNAPSHOT_BEFORE_MARKER": "holds_range|checkpoint_tick",
        "BUG_MANIFEST_ON_MINORITY": "synced",
        "BUG_VOID_COPY_COUNTS NEW_DISKS=1 INPUTS=0": "synced",
        "BUG_PARTS_OF_FIRST_SAVE_COUNT SAVES=2 INPUTS=0": "synced",
        "BUG_SECOND_SAVE_OF_A_TICK_LEFT SAVES=2 INPUTS=0 TICKS=3": "checkpoint_tick",
    },
    "replica_delivery": {
        "BUG_NO_COVERING": "goes_on_without_leader",
        "BUG_NO_REQUESTS FAULTS=1": "all_keep_up_without_leader",
        "BUG_EARLY_REQUEST_IS_FORGOTTEN FAULTS=1": "all_keep_up_without_leader",
        "BUG_NO_FRAMES_FOR_DROPPED_PARTNER": "without_leader|goes_on_after_drops",
        "BUG_NO_FRAMES_FOR_LAST_REPLICA": "without_leader",
        "BUG_NO_REPORTS_FOR_DROPPED_PARTNER": "goes_on",
        "BUG_NO_REPORTS_FOR_NEW_HEAD FAULTS=1": "goes_on_after_drops",
        "BUG_HEAD_PASSES_ON_FIRST_ONLY FAULTS=1": "goes_on_after_drops",
        "BUG_DISCARD_PUBLISHED_REPORTS FAULTS=1": "goes_on_after_drops",
        "BUG_DISCARD_RECORDED_FRAMES FAULTS=1": "needed_frames_are_kept",
        "BUG_DISCARD_WHEN_NEIGHBOUR_HAS_THEM FAULTS=1": "needed_frames_are_kept",
        "BUG_RECORD_ON_FIRST_REPORTS FAULTS=1": "needed_frames_are_kept",
        "CLAIM_NO_TICK_WAITS_FOR_A_DROP": "without_leader",
    },
    "rebuild": {
        "BUG_FRAMES_OF_CREW_AND_SUSPECT_MIX": "is_from_one_source",
        "BUG_CREW_GOES_ON_UNVERIFIED": "is_right",
        "BUG_CREWS_TICKS_ARE_RECORDED": "goes_on",
        "BUG_SEALING_GOES_ON": "goes_on|holds_its_ranges",
        "BUG_PASSED_OVER_WORKER_IS_TRUSTED FORWARDS=1": "goes_on",
        "BUG_CREW_SKIPS_THE_AGREED_TICK": "goes_on",
        "BUG_SURVIVORS_NEED_NOT_REST TICKS=3": "goes_on",
        "BUG_ENTRY_IS_AHEAD_OF_THE_RECORD TICKS=3": "goes_on",
    },
    "replica_agreement": {
        "BUG_RECORD_ON_FIRST_REPORTS ROLLBACKS=0": "record_is_right",
        "BUG_RECORD_FROM_DROPPED_REPLICA ROLLBACKS=0": "record_is_right",
        "BUG_AGREEMENT_REPLACES_LEDGER ROLLBACKS=0": "record_is_right",
        "BUG_SAVE_BEFORE_AGREEMENT ROLLBACKS=0": "checkpoint_is_right",
        "BUG_CHUNKS_ARE_NOT_CHECKED ROLLBACKS=0": "checkpoint_is_right",
        "BUG_DOUBT_FROM_THE_DIFFERENCE ROLLBACKS=0": "wrong_ticks_are_doubted",
        "BUG_RECORDS_ARE_BEYOND_DOUBT PAIRS=1 ROLLBACKS=0": "resumes_rightly",
        "BUG_RESUME_FROM_A_DOUBTED_TICK PAIRS=1 ROLLBACKS=0": "resumes_rightly",
        "BUG_DOUBTED_RECORDS_STAND PAIRS=1 ROLLBACKS=0": "resumes_rightly",
        "BUG_DOUBT_ENDS_AT_THE_DIFFERENCE ROLLBACKS=0": "wrong_ticks_are_doubted",
        "BUG_GATEWAY_TRUSTS_THE_RECORD ROLLBACKS=0": "wrong_ticks_are_doubted",
        f"BUG_INPUT_FOLLOWS_THE_RECORDS {ONE_REPLICA} INPUTS=1": "input_tick",
        f"BUG_REPLAY_ONLY_WHAT_WAS_RECORDED {ONE_REPLICA}": "last_answer",
        f"BUG_NEW_GATEWAY_ANSWERS_AT_ONCE {ONE_REPLICA} GATEWAY_RESTARTS=1": "last_answer",
        f"BUG_NEW_GATEWAY_WAITS_FOR_THE_HORIZON {ONE_REPLICA} GATEWAY_RESTARTS=1": "reaches_the_end",
        f"BUG_DEPOSED_LEADER_FEEDS_NEW_GATEWAY {ONE_REPLICA} GATEWAY_RESTARTS=1 TAKEOVERS=1": "last_answer",
        "CLAIM_NO_WRONG_TICK_IS_SAVED PAIRS=1 ROLLBACKS=0": "checkpoint_is_right",
        f"BUG_SAVE_BEFORE_A_DROP_IS_SETTLED {UNDOUBTED} GATEWAY_STAYS PAIRS=1": "checkpoint_is_undoubted",
        f"{UNDOUBTED} NEVER_RESTS PAIRS=1 TICKS=3": "checkpoint_is_undoubted",
        f"{UNDOUBTED} GATEWAY_STAYS": "checkpoint_is_undoubted",
        "CLAIM_NO_DOUBTED_RECORD_IS_WRONG ROLLBACKS=0": "record_is_right",
        "CLAIM_ONLY_A_DROPPED_PARTNER_HIDES_AN_ERROR PAIRS=1 ROLLBACKS=0 GATEWAY_RESTARTS=1": "wrong_ticks_are_doubted",
    },
}


def cases(table):
    return [(model, definitions) for model in table for definitions in table[model]]


def verify(folder, model, definitions, optimisation):
    def run(*command):
        return subprocess.run(command, cwd=folder, check=True, stdout=subprocess.PIPE, text=True).stdout

    run("spin", *(f"-D{name}" for name in definitions.split()), "-a", Path(__file__).with_name(f"{model}.pml"))
    run("gcc", optimisation, "-w", "-DSAFETY", "-DNOREDUCE", "-DCOLLAPSE", "pan.c", "-o", "pan")
    return run("./pan", "-n", "-w23")


@pytest.mark.parametrize("model, size", cases(SIZES))
def test_no_state_breaks_a_promise(tmp_path, model, size):
    printed = verify(tmp_path, model, size, "-O1")
    assert "errors: 0" in printed, printed
    assert not re.search("Search not completed|depth too small", printed), printed


@pytest.mark.parametrize("model, mistake", cases(MISTAKES))
def test_a_planted_mistake_is_found(tmp_path, model, mistake):
    # These searches end early, so compiling takes most of their time.
    printed = verify(tmp_path, model, mistake if "TICKS" in mistake else f"TICKS=2 {mistake}", "-O0")
    assert re.search(f"assertion violated.*({MISTAKES[model][mistake]})", printed), printed
