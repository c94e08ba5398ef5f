"""Loads that an estimate of their memory can easily get wrong."""

import json

from hotspot import Hotspot, spot


def hotspot(folder, spots, ember_rate=0, ember_reach=0):
    return Hotspot([spot(*keys) for keys in spots], 100_000, ember_rate=ember_rate, ember_reach=ember_reach).write(
        folder
    )


def test_an_input_that_grows_beyond_any_cluster_is_refused(up, tmp_path):
    cluster = up(hotspot(tmp_path, [[[0, 2**20, 2**20, 40, 0]]], 600, 4096), 1, worker_memory="96MiB")
    cluster.await_tick(20)

    def grow(x, tick, radius):
        keys = [[0, x, 5_000_000, 5, 0], [tick - 1, x, 5_000_000, 5, 0]][: min(tick, 2)]
        body = json.dumps({"spot": spot(*keys, [tick, x, 5_000_000, radius, 0])})
        return cluster.gateway.request("POST", "/v1/inputs", body).status

    assert grow(5_000_000, 1, 1_000_000) == 400
    # Each of these grows to about ten times what the worker holds.
    assert [grow(x, 90_000, 3300) for x in (6_000_000, 7_000_000)] == [200, 400]


def goes_on_or_halts(cluster, tick):
    def has_decided(status):
        return (status["tick"] or 0) >= tick or "out of memory" in status["reason"]

    return cluster.await_status(f"tick {tick}, or a halt for memory", has_decided)


def test_a_ring_that_is_lit_in_every_tick_resumes(up, tmp_path):
    ring = hotspot(
        tmp_path, [[[tick, 50000, 50000, 13000, 12997], [tick + 1, 50000, 50000, 0, 0]] for tick in range(600)]
    )
    options = {"worker_memory": "128MiB", "checkpoint_every": 1}
    first = up(ring, 2, **options)
    tick = first.await_tick(30, "saved_tick")["tick"]
    first.crash()
    assert goes_on_or_halts(up(ring, 2, **options), tick + 40)["state"] != "halted"
