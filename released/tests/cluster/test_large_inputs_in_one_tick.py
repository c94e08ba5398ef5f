"""The work that live inputs give to one tick is bounded."""

import math
import random
from itertools import pairwise

from fires import CALM, write_scenario
from harness.usage import cpu_seconds

CORNERS = 6000
MOST_S_A_TICK = 1.5


def ragged_ring(chance):
    def corner(number):
        radius, angle = chance.uniform(300, 490), number * math.tau / CORNERS
        return [int(500 + radius * math.cos(angle)), int(500 + radius * math.sin(angle))]

    return [corner(number) for number in range(CORNERS)]


def work_so_far(cluster):
    """Each worker's processor time, between two readings of the tick. A busy host does not add to that time."""
    earliest = cluster.await_tick(0)["tick"]
    seconds = [cpu_seconds(worker["pid"]) for worker in cluster.processes("worker")]
    return earliest, seconds, cluster.await_tick(0)["tick"]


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
    rings = [{"kind": "ignite", "perimeter": [ragged_ring(chance)]} for _ in range(10)]
    ticks = [cluster.gateway.add_input(ring, f"ring-{number}") for number, ring in enumerate(rings)]
    assert len(set(ticks)) == len(rings)
    readings = [work_so_far(cluster)]
    cluster.gateway.request_with_retries("POST", "/v1/resume", "")
    for tick in ticks:
        cluster.await_tick(tick)
        readings.append(work_so_far(cluster))
    for (first, before, _), (_, after, last) in pairwise(readings):
        # A poll may miss a tick, and the next reading then has the work of both.
        inputs = max(1, sum(first < tick <= last for tick in ticks))
        assert max(now - then for then, now in zip(before, after)) < inputs * MOST_S_A_TICK, readings
