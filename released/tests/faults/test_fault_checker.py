"""The checker can fail: each check is shown a good history that has been doctored in the way that it must notice."""

import copy
import json

import pytest

from faultlab import checker
from faultlab.history import History, Truth
from faultlab.program import HOTSPOT
from faultlab.recorder import WHOLE_MAP
from faultlab.trial import TOGETHER, is_outside_the_protocol, under_load

DOCTORS = []
OF_FURTHER_CLIENTS = {checker.patches_are_of_one_tick, checker.acknowledged_saves_show_in_the_status}


def caught_by(check):
    return lambda doctor: DOCTORS.append((check, doctor)) or doctor


def ticks_of_a_plain_stream(history):
    plain = {entry["stream"] for entry in history.answered("stream") if not entry["replays"]}
    last = [entry for entry in history.answered("tick") if entry["stream"] in plain][-1]
    return [entry for entry in history.answered("tick") if entry["stream"] == last["stream"]]


def last_record(history):
    return history.answers("tick")[-1]


def last_window(history):
    return history.answered("window")[-1]


@caught_by(checker.ticks_equal_one_machine)
def a_wrong_checksum(history):
    last_record(history)["totals"]["checksum"] = "0" * 16


@caught_by(checker.ticks_equal_one_machine)
def a_wrong_digest(history):
    last_record(history)["digest"] = "0" * 16


@caught_by(checker.replays_match_originals)
def a_replay_that_differs(history):
    next(record for record in history.answers("tick") if record["replay"])["messages"]["sent"] += 1


@caught_by(checker.messages_are_applied_once)
def a_message_applied_twice(history):
    last_record(history)["messages"]["applied"] += 1


@caught_by(checker.streams_have_each_tick_once_in_order)
def a_missing_tick(history):
    history.entries.remove(ticks_of_a_plain_stream(history)[5])


@caught_by(checker.streams_have_each_tick_once_in_order)
def a_replay_that_was_not_asked_for(history):
    replay = copy.deepcopy(ticks_of_a_plain_stream(history)[5])
    replay["answer"] |= {"replay": True, "generation": 99}
    history.entries.append(replay)


@caught_by(checker.windows_are_of_one_tick)
def a_window_of_another_tick(history):
    next(entry for entry in history.answered("window") if entry["window"] != WHOLE_MAP)["answer"]["tick"] += 1


@caught_by(checker.windows_are_of_one_tick)
def a_window_that_lacks_a_cell(history):
    last_window(history)["answer"]["cells"] -= 1


@caught_by(checker.windows_are_of_one_tick)
def gateways_that_disagree(history):
    last_window(history)["answer"]["hash"] = "another"


@caught_by(checker.patches_are_of_one_tick)
def patches_of_another_tick(history):
    next(answer for answer in history.answers("patches") if answer["cells"])["tick"] += 1


@caught_by(checker.acknowledged_saves_show_in_the_status)
def a_save_that_was_acknowledged_early(history):
    history.answers("save_now")[0]["tick"] = history.last_tick() + 1


@caught_by(checker.answers_never_go_back)
def an_old_window_given_late(history):
    last_window(history)["answer"] = history.answers("window")[0]


@caught_by(checker.answers_never_go_back)
def a_status_that_goes_back(history):
    history.answers("status")[-1]["tick"] = 1


@caught_by(checker.min_tick_is_honoured)
def a_window_before_its_min_tick(history):
    last_window(history)["min_tick"] += 1


@caught_by(checker.each_key_has_one_owner)
def a_range_with_no_owner(history):
    del history.answers("table")[0]["ranges"][0]


@caught_by(checker.each_key_has_one_owner)
def a_range_with_two_owners(history):
    other = copy.deepcopy(history.answered("table")[0])
    other["answer"]["ranges"][0]["worker"] += 1
    history.entries.append(other)


@caught_by(checker.each_tick_has_one_epoch)
def a_tick_of_two_epochs(history):
    last_record(history)["epoch"] += 1


@caught_by(checker.each_tick_has_one_epoch)
def a_window_from_before_its_epoch(history):
    history.answers("window")[0]["epoch"] = max(table["epoch"] for table in history.answers("table"))


@caught_by(checker.ticks_are_published_before_they_are_saved)
def a_saved_tick_beyond_the_published_one(history):
    status = history.answers("status")[-1]
    status["saved_tick"] = status["tick"] + 1


@caught_by(checker.saved_ticks_are_never_lost)
def a_rollback_behind_the_saved_tick(history):
    replay = next(record for record in history.answers("tick") if record["replay"])
    history.answers("status")[-1].update(generation=replay["generation"] - 1, saved_tick=replay["tick"])


@caught_by(checker.inputs_are_kept_once_at_their_tick)
def a_lost_input(history):
    del history.answers("final_input_log")[0][0]


@caught_by(checker.inputs_are_kept_once_at_their_tick)
def a_retry_bound_again(history):
    log = history.answers("final_input_log")[0]
    log.append(json.dumps(json.loads(log[0]) | {"tick": history.last_tick()}))


@caught_by(checker.inputs_are_kept_once_at_their_tick)
def an_input_moved_to_another_tick(history):
    history.answers("input")[0]["tick"] += 1


@caught_by(checker.inputs_do_not_change_the_past)
def an_input_bound_to_a_published_tick(history):
    """The last answer may be to a repeat of an input that was first sent before any tick."""
    max(history.answered("input"), key=lambda entry: entry["key"])["answer"]["tick"] = 1


@caught_by(checker.refusals_are_503_with_retry_after)
def an_internal_error(history):
    last_window(history)["code"] = 500


@caught_by(checker.refusals_are_503_with_retry_after)
def a_503_without_retry_after(history):
    last_window(history).update(code=503, retry_after=None)


def refuse_an_ignition(history):
    ignition = history.answered("input")[0] | {"body": {"kind": "ignite", "x": 1, "y": 1}}
    history.entries.append(ignition | {"code": 400, "detail": "starts no fire"})
    return ignition


@caught_by(checker.refused_ignitions_lie_on_firebreaks_and_never_act)
def an_ignition_refused_on_fuel(history):
    refuse_an_ignition(history)


@caught_by(checker.refused_ignitions_lie_on_firebreaks_and_never_act)
def an_ignition_both_refused_and_acknowledged(history):
    ignition = refuse_an_ignition(history)
    history.entries += [ignition, ignition | {"body": {"kind": "firebreak", "line": [[1, 1], [10, 6]]}}]


@caught_by(checker.halts_have_reasons_and_no_alarm_rings)
def a_silent_halt(history):
    history.answers("status")[-1].update(state="halted", reason="")


@caught_by(checker.halts_have_reasons_and_no_alarm_rings)
def an_alarm(history):
    history.answers("status")[-1]["alarm"] = "tick 5 differs from its first run"


def doctor_the_shards(history, workers, **more):
    """`workers` has the shard and the machine of each."""
    workers = [{"shard": shard, "machine": machine} for shard, machine in workers]
    history.answers("status")[-1].update(state="running", replicas=2, workers=workers, **more)


@caught_by(checker.replicas_are_apart)
def two_replicas_on_one_machine(history):
    doctor_the_shards(history, [(1, "a"), (1, "a")])


@caught_by(checker.replicas_are_apart)
def a_third_replica(history):
    doctor_the_shards(history, [(1, "a"), (1, "b"), (1, "c")])


@caught_by(checker.unprotected_shards_are_counted_and_explained)
def an_unprotected_shard_that_is_not_counted(history):
    doctor_the_shards(history, [(1, "a"), (1, "b"), (2, "c")], unprotected_shards=0, reason="a reason")


@caught_by(checker.unprotected_shards_are_counted_and_explained)
def an_unprotected_shard_without_a_reason(history):
    doctor_the_shards(history, [(1, "a"), (1, "b"), (2, "c")], unprotected_shards=1, reason="")


@caught_by(checker.the_run_rests_and_is_read_back)
def a_record_that_was_never_closed(history):
    history.entries.remove(history.answered("final_input_log")[0])


@caught_by(checker.the_run_rests_and_is_read_back)
def nothing_at_all(history):
    history.entries.clear()


@is_outside_the_protocol
def test_every_check_has_a_doctored_history():
    assert {check for check, _ in DOCTORS} == set(checker.CHECKS)


def test_each_doctored_history_is_caught(tmp_path):
    with under_load(tmp_path, layout=TOGETHER, rolls_back=True) as trial:
        with trial.fault("a shard is killed while nothing can be saved", may_roll_back=True):
            stores = trial.having("store")
            with stores[1].paused("store"), stores[2].paused("store"), stores[3].paused("store"):
                trial.wait_for("there are ticks to replay", lambda status: status["tick"] > status["saved_tick"] + 2)
                trial.kill_shard(trial.machines[0])
    history = History.read(tmp_path / "history.jsonl")
    assert history.repeated_ticks(2), "a rollback would pass for a new generation that replays nothing"
    assert_caught(history, set(checker.CHECKS) - OF_FURTHER_CLIENTS)

    # Without any log, the acknowledgements alone tell a right tick from a wrong one.
    unclosed = History([entry for entry in history.entries if not entry["kind"].endswith("input_log")])
    truth, end = Truth.compute(HOTSPOT, unclosed), unclosed.first_uncertain_tick()
    checker.require_no_wrong_tick(unclosed, truth)
    [record for record in unclosed.answers("tick") if record["tick"] < end][-1]["digest"] = "0" * 16
    with pytest.raises(AssertionError, match="1 wrong ticks"):
        checker.require_no_wrong_tick(unclosed, truth)


def assert_caught(good, checks):
    for check, doctor in (each for each in DOCTORS if each[0] in checks):
        doctored = copy.deepcopy(good)
        doctor(doctored)
        if not any(check(doctored, Truth.compute(HOTSPOT, doctored))):
            pytest.fail(f"{check.__name__} let {doctor.__name__} pass")
