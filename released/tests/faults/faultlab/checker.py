"""Judges a history against each promise: python3 -m faultlab.checker SCENARIO HISTORY

A check yields a sentence for each breach. It sees only what clients saw, and knows nothing of the faults.
"""

import bisect
import itertools
import json
import math
import sys
from pathlib import Path

from .history import History, Truth, grouped
from .recorder import WHOLE_MAP, is_idle_ignition

STATES = ("starting", "running", "recovering", "halted", "finished")
CHECKS = []


def check(function):
    CHECKS.append(function)
    return function


def disagreements(entries, key, value):
    for name, group in grouped(entries, key).items():
        values = {json.dumps(value(entry), sort_keys=True) for entry in group}
        if len(values) > 1:
            yield f"{name} was each of {sorted(values)}"


def highest_tick_before(entries):
    """A function from a moment to the highest tick that these entries had brought by then."""
    arrivals = sorted((entry["got_s"], entry["answer"]["tick"]) for entry in entries)
    highest = [-1, *itertools.accumulate((tick for _, tick in arrivals), max)]
    return lambda moment_s: highest[bisect.bisect_left(arrivals, (moment_s,))]


@check
def ticks_equal_one_machine(history, truth):
    for record in history.answers("tick"):
        expected = truth.totals[record["tick"]], truth.digests[record["tick"]]
        if (record["totals"], record["digest"]) != expected:
            yield f"{record} should have {expected}"


@check
def replays_match_originals(history, _):
    yield from disagreements(
        history.answers("tick"),
        lambda record: f"tick {record['tick']}",
        lambda record: (record["totals"], record["digest"], record["messages"]["sent"], record["messages"]["applied"]),
    )


@check
def messages_are_applied_once(history, _):
    records = history.answers("tick")
    sent = {-1: 0} | {record["tick"]: record["messages"]["sent"] for record in records}
    for record in records:
        if record["tick"] - 1 in sent and record["messages"]["applied"] != sent[record["tick"] - 1]:
            yield f"{record} follows a tick that sent {sent[record['tick'] - 1]}"


@check
def streams_have_each_tick_once_in_order(history, _):
    ticks = grouped(history.answered("tick"), lambda entry: entry["stream"])
    for stream in history.answered("stream"):
        wanted, generations = stream["first"], {}
        for record in (entry["answer"] for entry in ticks[stream["stream"]]):
            tick = record["tick"]
            is_replay = record["replay"] and tick < wanted and record["generation"] > generations.get(tick, 0)
            if tick != wanted and not (stream["replays"] and is_replay):
                yield f"{stream} brought {record} when tick {wanted} was due"
                break
            wanted, generations[tick] = max(wanted, tick + 1), record["generation"]


@check
def windows_are_of_one_tick(history, truth):
    windows = history.answered("window")
    for entry in windows:
        answer, totals = entry["answer"], truth.totals[entry["answer"]["tick"]]
        expected = truth.windows.get((answer["tick"], *entry["window"]))
        if expected and (answer["cells"], answer["checksum"], answer["sorted"]) != (*expected, True):
            yield f"{entry} should be sorted, and add up to {expected}"
        if entry["window"] == WHOLE_MAP and answer["cells"] != totals["cells"]:
            yield f"{entry} should have {totals['cells']} cells"
    yield from disagreements(
        windows,
        lambda entry: f"window {entry['window']} of tick {entry['answer']['tick']}, npy {entry['npy']},",
        lambda entry: entry["answer"]["hash"],
    )


@check
def patches_are_of_one_tick(history, truth):
    def query(entry):
        return entry["answer"]["tick"], entry["step"], entry["reduce"], *entry["window"]

    patches = history.answered("patches")
    if truth.patches:
        yield from (str(entry) for entry in patches if entry["answer"]["hash"] != truth.patches[query(entry)])
    yield from disagreements(patches, query, lambda entry: entry["answer"]["hash"])


@check
def answers_never_go_back(history, _):
    answered = history.answered("tick", "window", "patches", "status")
    dated = [entry for entry in answered if entry["answer"]["tick"] is not None]
    for entries in grouped(dated, lambda entry: entry["gateway"]).values():
        highest = highest_tick_before(entries)
        for entry in entries:
            if entry["kind"] != "tick" and entry["answer"]["tick"] < highest(entry["asked_s"]):
                yield f"after tick {highest(entry['asked_s'])} came {entry}"


@check
def min_tick_is_honoured(history, _):
    yield from (
        str(entry) for entry in history.answered("window") if entry["answer"]["tick"] < (entry["min_tick"] or 0)
    )


@check
def each_key_has_one_owner(history, _):
    tables = history.answered("table")
    for entry in tables:
        starts = [int(each["from"], 16) for each in entry["answer"]["ranges"]]
        if entry["answer"]["epoch"] != entry["epoch"] or starts[:1] != [0] or starts != sorted(set(starts)):
            yield str(entry)
    yield from disagreements(tables, lambda entry: f"table {entry['epoch']}", lambda entry: entry["answer"])


@check
def each_tick_has_one_epoch(history, _):
    records = history.answers("tick")
    yield from disagreements(records, lambda r: f"the epoch of {r['generation'], r['tick']}", lambda r: r["epoch"])
    epochs = sorted({(record["generation"], record["tick"], record["epoch"]) for record in records})
    for before, after in zip(epochs, epochs[1:]):
        if after[2] < before[2] + (after[0] > before[0]):
            yield f"(generation, tick, epoch) went from {before} to {after}"
    first_ticks = {table["epoch"]: table["first_tick"] for table in history.answers("table")}
    for answer in history.answers("tick", "window"):
        if answer["tick"] < first_ticks.get(answer["epoch"], 0):
            yield f"{answer} is of an epoch that begins at tick {first_ticks[answer['epoch']]}"


@check
def ticks_are_published_before_they_are_saved(history, _):
    for answer in history.answers("tick", "status"):
        if None not in (answer["tick"], answer["saved_tick"]) and answer["saved_tick"] > answer["tick"]:
            yield f"saved before it was published: {answer}"


@check
def saved_ticks_are_never_lost(history, _):
    """No generation steps a tick again that an earlier one had called saved."""
    saved = {}
    for answer in history.answers("tick", "status"):
        if answer["saved_tick"] is not None:
            saved[answer["generation"]] = max(saved.get(answer["generation"], 0), answer["saved_tick"])
    for generation, records in grouped(history.answers("tick"), lambda record: record["generation"]).items():
        first = min(record["tick"] for record in records)
        for earlier, tick in saved.items():
            if earlier < generation and first <= tick:
                yield f"generation {generation} stepped tick {first}, though {earlier} had saved tick {tick}"


@check
def acknowledged_saves_show_in_the_status(history, _):
    """That of the same gateway, unless it has since started again and knows no tick yet."""
    yield from (f"{entry} names no tick" for entry in history.answered("save_now") if entry["answer"]["tick"] is None)
    saves = [entry for entry in history.answered("save_now") if entry["answer"]["tick"] is not None]
    by_gateway = grouped(saves, lambda entry: entry["gateway"])
    acknowledged = {gateway: highest_tick_before(entries) for gateway, entries in by_gateway.items()}
    for entry in history.answered("status"):
        if entry["gateway"] in acknowledged and entry["answer"]["tick"] is not None:
            tick, shown = acknowledged[entry["gateway"]](entry["asked_s"]), entry["answer"]["saved_tick"]
            if (-1 if shown is None else shown) < tick:
                yield f"after the save of tick {tick} came {entry}"


@check
def inputs_are_kept_once_at_their_tick(history, _):
    def text(body):
        return json.dumps(body, sort_keys=True)

    sent = {text(entry["body"]) for entry in history.entries if entry["kind"] == "input"}
    for log in history.answers("final_input_log"):
        bound = grouped(map(json.loads, log), lambda line: text(line["input"]))
        for body, lines in bound.items():
            if len(lines) > (body in sent):
                yield f"never sent, or bound twice: {lines}"
        for entry in history.answered("input"):
            ticks = [line["tick"] for line in bound[text(entry["body"])]]
            if ticks != [entry["answer"]["tick"]]:
                yield f"{entry} is in the log at {ticks}"
    final = set(history.input_log())
    for log in history.answers("input_log"):
        yield from (f"{line} has left the log" for line in log if line not in final)


@check
def inputs_do_not_change_the_past(history, _):
    highest = highest_tick_before(history.answered("tick", "window"))
    attempts = grouped((entry for entry in history.entries if entry["kind"] == "input"), lambda entry: entry["key"])
    for entry in history.answered("input"):
        published = highest(attempts[entry["key"]][0]["asked_s"])
        if entry["answer"]["tick"] <= published:
            yield f"{entry} was first sent after tick {published}"


@check
def refusals_are_503_with_retry_after(history, _):
    for entry in history.entries:
        refused_well = (entry["code"] == 503 and entry["retry_after"]) or is_idle_ignition(entry)
        if entry["kind"] == "unreadable" or not (entry["code"] in (200, None) or refused_well):
            yield str(entry)


@check
def refused_ignitions_lie_on_firebreaks_and_never_act(history, _):
    """All of the window has fuel. A break is under two cells wide, and its line has 9 steps."""
    attempts = [entry for entry in history.entries if entry["kind"] == "input"]
    taken = [json.loads(line)["input"] for line in history.input_log()] + [e["body"] for e in history.answered("input")]
    for entry in filter(is_idle_ignition, attempts):
        lines = [one["body"]["line"] for one in attempts if "line" in one["body"] and one["asked_s"] < entry["got_s"]]
        cut = [(x + (to_x - x) * n / 9, y + (to_y - y) * n / 9) for (x, y), (to_x, to_y) in lines for n in range(10)]
        centre = entry["body"]["x"] + 0.5, entry["body"]["y"] + 0.5
        if entry["body"] in taken or all(math.dist(centre, at) > 2 for at in cut):
            yield str(entry)


@check
def halts_have_reasons_and_no_alarm_rings(history, _):
    for status in history.answers("status"):
        if status["state"] not in STATES or status["alarm"] or (status["state"] == "halted" and not status["reason"]):
            yield str(status)


@check
def replicas_are_apart(history, _):
    """A run that resumes with one replica lists its old pairs until it has begun a new generation."""
    for status in history.answers("status"):
        most = status["replicas"] if status["state"] == "running" else 2
        for shard, workers in grouped(status["workers"], lambda worker: worker["shard"]).items():
            machines = {worker["machine"] for worker in workers}
            if shard is not None and not len(workers) == len(machines) <= most:
                yield f"shard {shard} has too many workers, or two on one machine: {status}"


@check
def unprotected_shards_are_counted_and_explained(history, _):
    for status in history.answers("status"):
        if status["replicas"] == 2 and status["state"] == "running":
            shards = [worker["shard"] for worker in status["workers"] if worker["shard"] is not None]
            alone = sum(shards.count(shard) == 1 for shard in shards)
            if status["unprotected_shards"] != alone or (alone and not status["reason"]):
                yield f"{alone} shards have one replica in {status}"


@check
def the_run_rests_and_is_read_back(history, _):
    """Also keeps an empty or unfinished history from passing."""
    for kind in ("tick", "window", "status", "table", "input", "pause", "save"):
        if not history.answered(kind):
            yield f"no {kind} was answered"
    for answer in history.answers("pause", "save"):
        if answer["tick"] != history.last_tick():
            yield f"asked to rest and save, it said {answer}, but the last tick was {history.last_tick()}"
    closed = {entry["gateway"] for entry in history.answered("final_input_log")}
    for gateway, entries in grouped(history.entries, lambda entry: entry["gateway"]).items():
        ticks = {entry["answer"]["tick"] for entry in entries if entry["kind"] == "tick"}
        if gateway not in closed or len(ticks) != history.last_tick() + 1:
            yield f"{gateway} did not give all ticks and inputs"


def judge(history, truth, waived=()):
    """The breaches, under the name of each check that found any."""
    return {each.__name__: found for each in CHECKS if each not in waived and (found := list(each(history, truth)))}


def require_no_wrong_tick(history, truth, waived=()):
    """Also of a record that was never closed, as far as its inputs are certain."""
    end = history.first_uncertain_tick()
    certain = History([entry for entry in history.answered("tick") if entry["answer"]["tick"] < end])
    wrong = [] if ticks_equal_one_machine in waived else list(ticks_equal_one_machine(certain, truth))
    assert not wrong, f"{len(wrong)} wrong ticks, the first: {wrong[0]}"


def describe(breaches):
    return "\n".join(f"{name}: {len(found)} breaches, the first: {found[0]}" for name, found in breaches.items())


def main(scenario, history_path):
    history = History.read(history_path)
    breaches = judge(history, Truth.compute(scenario, history))
    print(history.summary())
    print(describe(breaches) or f"all {len(CHECKS)} checks hold")
    return 1 if breaches else 0


if __name__ == "__main__":
    sys.exit(main(*map(Path, sys.argv[1:])) if len(sys.argv) == 3 else __doc__)
