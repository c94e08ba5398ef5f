"""The work that live inputs give to one tick is bounded."""

import math
import random

from fires import CALM, write_scenario

CORNERS = 6000


def ragged_ring(chance):
    def corner(number):
        radius, angle = chance.uniform(300, 490), number * math.tau / CORNERS
        return [int(500 + radius * math.cos(angle)), int(500 + radius * math.sin(angle))]

    return [corner(number) for number in range(CORNERS)]


def test_large_wildfire_inputs_get_a_tick_each(up, tmp_path):
    """In a pause they arrive together, as in a burst on a host that is short of cores."""
    landscape = dict(generate="uniform", fuel=4, side_m=12_000)
    scenario = write_scenario(
        tmp_path, 100_000, tick_s=2, cell_m=12, landscape=landscape, weather=CALM, ignitions=[dict(x=100, y=100)]
    )
    cluster = up(scenario, 2, tick_ms=100, threads=1)
    cluster.await_tick(1)
    cluster.gateway.request_with_retries("POST", "/v1/pause", "")
    chance = random.Random(1)
    rings = [{"kind": "ignite", "perimeter": [ragged_ring(chance)]} for _ in range(4)]
    ticks = [cluster.gateway.add_input(ring, f"ring-{number}") for number, ring in enumerate(rings)]
    assert len(set(ticks)) == len(rings)
    cluster.gateway.request_with_retries("POST", "/v1/resume", "")
    cluster.await_tick(ticks[-1])
