"""The figures that a series gives for a paced run, from made-up records."""

import pytest

from harness import aftermath, figures, forecasters
from harness.places import KINDS
from harness.series import diagnosis, pace


def records(gaps_ms):
    ticks, at_s = [], 0
    for tick, gap_ms in enumerate(gaps_ms):
        at_s += gap_ms / 1000
        ticks.append({"tick": tick, "at_s": at_s, "unix_s": 1000 + at_s, "saved_tick": tick // 50 * 50, "cells": tick})
        ticks[-1]["generation"] = 1
    figures.annotate(ticks, 100)
    return ticks


def test_imbalance_counts_only_consecutive_ticks_after_start_up_with_a_busy_median():
    times = [(50, 11)] * 33 + [(22, 11)] + [(23, 11)] * 4 + [(50, 10)] * 9 + [(23, 11)] * 3
    assert pace.longest_imbalance([{"busy_ms": {"max": most, "median": median}} for most, median in times]) == 4


@pytest.mark.parametrize("later_gap_ms, trend", [(95, "shrinking"), (105, "NOT shrinking")])
def test_the_figures_of_a_fault_are_of_the_ticks_after_it(later_gap_ms, trend):
    ticks = records([100] * 50 + [3000] + [100] * 49 + [1500, 100, 300] + [later_gap_ms] * 300)
    found = aftermath.after_fault(ticks, ticks[99]["unix_s"], 100)
    assert (found["tick"], found["lag_trend"]) == (99, trend)
    assert (found["worst_gap_ms"], found["last_late_s"]) == pytest.approx((1500, 1.9))
    assert aftermath.after_fault(ticks, 999, 100) is None


def test_each_of_several_faults_has_its_own_gaps_rollbacks_and_loss_of_protection():
    ticks = records([100] * 50 + [170] + [100] * 149 + [2000] + [100] * 99)
    for tick in ticks[200:]:
        tick["generation"] = 2
    faults = [{"unix_s": ticks[tick]["unix_s"]} for tick in (48, 199, 280)]
    counts = {0: 3, 20: 0, 60: 1, 90: 2, 148: 0, 290: 1}
    changes = [{"tick": tick, "unix_s": ticks[tick]["unix_s"], "unprotected_shards": n} for tick, n in counts.items()]
    inputs = [[ticks[30]["unix_s"], 38], [ticks[195]["unix_s"], 205], [ticks[250]["unix_s"], None]]
    found = aftermath.of_run(ticks, 100, faults, changes, inputs)

    def column(key):
        return [fault[key] for fault in found["faults"]]

    assert column("worst_gap_ms") == column("worst_gap_soon_ms") == pytest.approx([170, 2000, 100])
    assert column("rollbacks") == [0, 1, 0]
    assert column("most_unprotected") == [2, 0, 1]
    assert column("protection") == ["back after 10.1 s", "kept", "NEVER back"]
    assert column("worst_input_delay_ms")[1:] == [pytest.approx(2900), None]
    assert (found["input_delay_ms"]["max"], found["inputs_unseen"]) == (pytest.approx(800), 1)
    assert [gap["tick"] for gap in found["long_gaps"]] == [50, 200]
    assert found["unprotected_before_faults"] == 0


def test_only_the_worst_gaps_after_start_up_are_traced():
    ticks = records([900] * 30 + [149] + list(range(160, 200)))
    assert diagnosis.worst_gaps(ticks) == list(range(70, 40, -1))


def test_a_wait_leaves_out_the_time_in_which_the_tick_before_was_stepped():
    def span(name, from_ms, length_ms, **details):
        return {"name": name, "ph": "X", "tid": 7, "ts": from_ms * 1000, "dur": length_ms * 1000, "args": details}

    events = [
        span("tick 40", 0, 150, cells=5, busy_ms=140),
        span("wait for worker 9", 150, 30),
        span("tick 41", 180, 20, cells=6, busy_ms=19),
    ]
    rows = diagnosis.rows_by_tick({"traceEvents": events}, 100)
    assert rows == {40: [[7, 0, 0, None, 150, 140, 5]], 41: [[7, 80, 30, "worker 9", 20, 19, 6]]}


def test_the_clients_percentiles_are_of_all_their_queries_together():
    def stats(point_ms):
        return [{**dict.fromkeys(KINDS, []), "point": point_ms}, {"503": 1}, 0, 10]

    merged = forecasters.merge([stats([1] * 98), stats([50, 900])])
    assert merged["latency_ms"]["p99"] == merged["by_kind"]["point"]["p99"] == 50
    assert (merged["errors"], merged["answered_per_s"]) == ({"503": 2}, 20)
