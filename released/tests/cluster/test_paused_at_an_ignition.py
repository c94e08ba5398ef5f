"""A run that is paused at the very tick of a large ignition."""

import json

from hotspot import spot, steady_fire

SEALED_AHEAD = 4


def test_a_small_input_is_taken_as_it_is_a_tick_before_and_a_tick_after(up, tmp_path):
    scenario = steady_fire(ticks=1_000_000, radius=20).write(tmp_path)
    cluster = up(scenario, 2, tick_ms=700, worker_memory="96MiB", threads=1)
    cluster.await_tick(0)
    ignition = cluster.gateway.add_input({"spot": spot((0, 50_000, 50_000, 1088, 0))}, "large")
    cluster.await_tick(ignition - SEALED_AHEAD)
    cluster.await_tick(cluster.gateway.post("/v1/pause").json()["tick"], "saved_tick")
    small = json.dumps({"spot": spot((0, 50_000, 50_000, 3, 0))})
    reply = cluster.gateway.request("POST", "/v1/inputs", small, {"Idempotency-Key": "small"})
    assert reply.status == 200, reply.body
