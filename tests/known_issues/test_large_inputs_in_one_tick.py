"""Nothing bounds the work that live inputs give to one tick."""

import json
import math
import random
import time

import pytest
from fires import CALM, write_scenario

CORNERS = 6000


def ragged_ring(chance):
    def corner(number):
        radius, angle = chance.uniform(300, 490), number * math.tau / CORNERS
        return [int(500 + radius * math.cos(angle)), int(500 + radius * math.sin(angle))]

    return [corner(number) for number in range(CORNERS)]


@pytest.mark.xfail(strict=False, reason="every worker adds all of a tick's inputs to its model, and then applies them")
def test_large_wildfire_inputs_hold_up_no_tick(start, tmp_path):
    """The pause binds them all to one tick, as a burst does on a host that is short of cores."""
    landscape = dict(generate="uniform", fuel=4, side_m=12_000)
    scenario = write_scenario(
        tmp_path, 100_000, tick_s=2, cell_m=12, landscape=landscape, weather=CALM, ignitions=[dict(x=100, y=100)]
    )
    cluster = start(scenario.read_text(), 2, tick_ms=100, threads=1)
    cluster.await_tick(1)
    cluster.gateway.request_with_retries("POST", "/v1/pause", "")
    chance = random.Random(1)
    for _ in range(10):
        body = json.dumps({"kind": "ignite", "perimeter": [ragged_ring(chance)]}, separators=(",", ":"))
        tick = cluster.gateway.request_with_retries(
            "POST", "/v1/inputs", body, {"Content-Type": "application/json"}
        ).json()["tick"]
    cluster.gateway.request_with_retries("POST", "/v1/resume", "")
    cluster.await_tick(tick - 1)
    began = time.monotonic()
    cluster.await_tick(tick)
    assert time.monotonic() - began < 1.5
