"""Losses of a worker that cost no rollback, at the edges of what a rebuild can do."""

import signal

from cluster import eventually
from harness.local import send_signal
from hotspot import Hotspot, spot

ENDLESS = 1_000_000


def disc(folder, radius, ember_rate=600, ember_reach=90):
    keys = [(tick, 1048570, 1048580, radius, 0) for tick in (0, ENDLESS)]
    return Hotspot([spot(*keys)], ENDLESS, 7, ember_rate=ember_rate, ember_reach=ember_reach).write(folder)


def rolls_back(cluster, worker):
    before = cluster.await_tick(0)
    send_signal([one["pid"] for one in cluster.processes("worker") if one["id"] == worker], signal.SIGKILL)
    # The ticks of the reserve come whatever happens.
    beyond = before["runnable_tick"] + 1

    def is_settled(now):
        return now["generation"] > before["generation"] or now["tick"] > beyond or now["reason_kind"] == "out_of_memory"

    after = cluster.await_status("its cost", is_settled)
    return after["generation"] > before["generation"]


def save(cluster):
    cluster.gateway.request_with_retries("POST", "/v1/save", "")


def test_a_loss_costs_no_rollback_however_long_the_interval_between_saves(up, tmp_path):
    scenario = disc(tmp_path, 350, ember_rate=24_000, ember_reach=300)
    cluster = up(scenario, 2, recovery="rebuild", balance="off", worker_memory="64MiB", checkpoint_every=3600)
    cluster.await_tick(5)
    save(cluster)
    cluster.await_tick(cluster.await_tick(0)["tick"] + 100)
    assert not rolls_back(cluster, 1)


def test_a_rebuild_waits_for_a_tick_that_is_not_yet_due(up, tmp_path):
    cluster = up(
        disc(tmp_path, 1620), 8, recovery="rebuild", balance="off", worker_memory="64MiB", tick_ms=5000, lead=5
    )
    saved = cluster.await_tick(0, "saved_tick")
    cluster.await_tick(saved["tick"] + 1)
    assert not rolls_back(cluster, 3)


def test_workers_that_have_just_joined_rebuild_a_shard(up, tmp_path):
    cluster = up(disc(tmp_path, 200), 1, recovery="rebuild", checkpoint_every=3600, use_all_workers=True)
    cluster.await_tick(5)
    save(cluster)
    cluster.scale(2)
    eventually(
        "a move", lambda: any(one["state"] == "done" for one in cluster.gateway.get("/v1/moves").json()["moves"])
    )
    assert not rolls_back(cluster, 0)
