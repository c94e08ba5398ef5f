"""The benchmark's arithmetic, on streams whose figures are known."""

from pytest import approx

from harness import figures, golden


def stream(delays_s):
    """200 ticks at 100 ms. A delayed tick holds up those behind it, which then come 10 ms apart."""
    ticks, at_s = [], 0
    for tick in range(200):
        at_s = max(at_s + 0.01, 7 + tick / 10 + delays_s.get(tick, 0))
        ticks.append({"tick": tick, "at_s": at_s, "moved_bytes": 0})
    return ticks


def test_start_up_is_kept_apart():
    found = figures.timing(stream({5: 1.0}), period_ms=100)
    assert found["gap_ms"]["start-up"]["max"] == approx(1100)
    assert found["gap_ms"]["all"]["max"] == approx(100)
    assert found["gap_ms"]["all"]["count"] == 170
    assert found["finish_s"] == approx(17)


def test_a_stall_is_a_late_gap_and_a_lag_with_its_cause():
    ticks = stream({0: 0.5, 120: 0.25})
    ticks[119]["moved_bytes"] = 1
    found = figures.timing(ticks, period_ms=100)
    assert found["gap_ms"]["worst"][0] == {"tick": 120, "gap_ms": approx(350), "during": ["move"]}
    assert [found["gap_ms"][kind]["late"] for kind in ("all", "move", "quiet")] == [1, 1, 0]
    assert found["lag_ms"]["max"] == approx(250)


def test_ticks_in_flight_do_not_end_a_recovery():
    ticks = stream({52: 3.0})
    figures.annotate(ticks, period_ms=100)
    assert figures.aftermath({"at_s": ticks[50]["at_s"]}, ticks[1:])["recovery_s"] == approx(3.2)


def test_balance_by_tick_counts_only_loaded_ticks():
    times = [(30, 10, 5), (22, 20, 20), (30, 20, 20)]
    found = figures.balance([{"busy_ms": dict(zip(("max", "mean", "median"), each))} for each in times])
    assert found["overall"] == approx(82 / 50)
    assert found["loaded_share_within"] == 0.5


def test_a_thinned_golden_file_checks_the_ticks_that_it_has():
    records = [{"tick": tick, "totals": {"cells": tick}} for tick in range(30)]
    assert golden.compare(records, [records[0], {"tick": 10, "totals": {"cells": 11}}]) == (2, [10])


def test_a_digest_is_compared_if_the_golden_file_has_one():
    records = [{"tick": tick, "totals": {}, "digest": "aa"} for tick in range(3)]
    expected = [records[0], {**records[1], "digest": "ab"}, {"tick": 2, "totals": {}}]
    assert golden.compare(records, expected) == (3, [1])
