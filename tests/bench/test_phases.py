"""The phases of a series' run, from made-up traces whose answers are known."""

import json

import pytest

from harness.series import phases
from harness.series.critical_path import UNITS_PER_MS, Row

WORKERS, TICKS, SLOW = 20, 6, 7
STEP_MS, SLOW_STEP_MS, HOP_MS, TURN_MS = 10, 60, 4, 1
PERIOD_MS = SLOW_STEP_MS + HOP_MS + TURN_MS


def clock_ms(worker):
    return 1_000_000 * (worker + 1)


def row(worker, tick):
    """All begin together. One waits 50 ms for its core, and the others for its marker."""
    sender = SLOW if worker != SLOW else 0
    stepped_ms = {each: SLOW_STEP_MS if each == SLOW else STEP_MS for each in (worker, sender)}
    times_ms = {
        "submitted": clock_ms(worker) + tick * PERIOD_MS,
        "running": STEP_MS,
        "first_sent": stepped_ms[worker],
        "last_sent": stepped_ms[worker],
        "sender_sent": clock_ms(sender) + tick * PERIOD_MS + stepped_ms[sender],
        "sender_arrived": stepped_ms[sender] + HOP_MS,
        "sender_delay": HOP_MS,
    }
    fields = {"tick": tick, "sender": sender, **{name: ms * UNITS_PER_MS for name, ms in times_ms.items()}}
    return " ".join(str(fields.get(name, 0)) for name in Row._fields) + ";"


def host(worker, wall_clock_error_s=0.0):
    return {
        "began": {"monotonic_s": clock_ms(worker) / 1000, "unix_s": 5000 + wall_clock_error_s},
        "traced_ticks": {str(worker): "".join(row(worker, tick) for tick in range(TICKS))},
    }


def test_the_tail_of_a_tick_is_found_though_the_wall_clocks_differ():
    found = phases.phases([host(worker, worker * 0.02) for worker in range(WORKERS)], 0, TICKS - 1)
    assert found["ms"]["step begun"] == pytest.approx([0, 0, 0], abs=0.01)
    assert found["ms"]["step ended"] == pytest.approx([10, 10, 60], abs=0.01)
    assert found["ms"]["frames received"] == pytest.approx([64, 64, 64], abs=0.01)
    most, last = found["shares"].values()
    assert (most["stepping"], most["for the core"], most["for frames"], most["for the next tick"]) == (10, 0, 54, 1)
    assert (last["stepping"], last["for the core"], last["for frames"], last["for the next tick"]) == (10, 50, 0, 5)


def test_the_start_and_whole_saves_are_timed_from_the_logs(tmp_path):
    hosts = []
    for worker in range(10):
        events = [
            (1 + worker, "tick_loop_begun", "generation 1, tick 0"),
            (20, "snapshot_begun", "tick 50"),
            (21 + 2 * worker, "part_stored", "3 chunks"),
            (45, "snapshot_begun", "tick 100"),
            *[(46, "part_stored", "3 chunks")] * (worker < 5),
        ]
        lines = [
            {"time": f"1970-01-01T00:00:{at:02}.000000Z", "id": worker, "event": e, "text": t} for at, e, t in events
        ]
        (tmp_path / "worker-0.log").write_text(
            "".join(json.dumps(line, separators=(",", ":")) + "\n" for line in lines)
        )
        hosts.append({"began": {"unix_s": 0}, "moments": phases.moments(tmp_path)})
    assert phases.of_logs(hosts) == {"start": [5000, 9000, 10000], "save": [9000, 17000, 19000]}


def test_a_run_that_was_not_traced_has_no_phases():
    assert phases.phases([{"began": {"monotonic_s": 1, "unix_s": 2}}], 0, 10) == {}
