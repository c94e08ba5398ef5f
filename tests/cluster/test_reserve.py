"""Ticks that are computed ahead. With long periods and the longest lead, no test here depends on the machine's speed."""

import pytest
from cluster import eventually, tickgrid
from harness.local import frozen
from hotspot import steady_fire

AHEAD = dict(tick_ms=500, lead=5, checkpoint_every=0.2, use_all_workers=True)


def start(up, tmp_path, **options):
    return up(steady_fire(1000, radius=40).write(tmp_path), 2, **options)


def await_reserve(cluster, least_ms):
    return cluster.await_status("a reserve", lambda status: (status["reserve_ms"] or 0) > least_ms)


def test_ticks_come_while_every_worker_is_frozen(up, tmp_path):
    cluster = start(up, tmp_path, **AHEAD)
    assert await_reserve(cluster, 2000)["lead_ms"] == 5000
    with frozen([worker["pid"] for worker in cluster.processes("worker")]):
        tick = cluster.await_tick(0)["tick"] + 1
        record = cluster.stream(tick, tick)[0]
    assert record["reserve_ms"] > 1000


def test_nothing_shows_before_its_tick(up, tmp_path):
    cluster = start(up, tmp_path, **AHEAD)
    await_reserve(cluster, 2000)
    window = dict(x=0, y=0, width=8, height=8)
    for ahead in 0, 2:
        wanted = cluster.await_tick(0)["tick"] + ahead
        answered = cluster.gateway.get("/v1/cells", **window, min_tick=wanted).json()["tick"]
        status = cluster.await_tick(0)
        assert wanted <= answered <= status["tick"] < status["runnable_tick"]
        assert (status["saved_tick"] or 0) <= status["tick"]


@pytest.mark.parametrize("options, has_reserve", [(dict(lead=0), True), (dict(tick_ms=0), False)])
def test_no_tick_is_ahead_without_a_lead_or_a_pace(up, tmp_path, options, has_reserve):
    cluster = start(up, tmp_path, stay=True, **options)
    status = eventually("a live tick", lambda: (now := cluster.await_tick(5))["busy_ms"] > 0 and now)
    assert status["lead_ms"] == 0
    assert (status["reserve_ms"] is not None) == has_reserve
    assert (status["reserve_ms"] or 0) < 50


@pytest.mark.parametrize("lead", ["-1", "6", "soon"])
def test_a_bad_lead_is_refused(tmp_path, lead):
    scenario = steady_fire(10, radius=40).write(tmp_path)
    refused = tickgrid("up", scenario, "--dir", tmp_path / "run", f"--lead={lead}")
    assert refused.returncode == 2 and "--lead" in refused.stderr
