"""Live inputs are bound to a tick once, and for ever."""

import os
import signal

import pytest

from cluster import assert_published
from harness import golden
from harness.local import victim
from hotspot import spot, steady_fire

ENDLESS = 1_000_000
IGNITIONS = [
    {"spot": spot((0, 5000, 7000, 20, 0), (30, 5040, 7000, 70, 10), rounds=2)},
    {"spot": spot((0, 1 << 20, 1 << 20, 60, 0), rounds=3)},
    {"spot": spot((4, 2_000_000_000, 300, 100, 0))},
]


def reference_with_logged_inputs(cluster, scenario, ticks):
    log = cluster.folder / "inputs"
    log.write_bytes(cluster.gateway.get("/v1/inputs").body)
    return golden.reference(scenario, "--ticks", ticks, "--inputs", log)


@pytest.mark.sanitized
def test_a_run_with_inputs_equals_one_that_had_the_spots_from_the_start(up, tmp_path):
    scenario = steady_fire(ENDLESS, radius=40)
    path = scenario.write(tmp_path)
    cluster = up(path, 3, tick_ms=20, repartition_every=0.5)
    for number, ignition in enumerate(IGNITIONS):
        published = cluster.await_tick(10 * number)["tick"]
        tick = cluster.gateway.add_input(ignition, key=f"input-{number}")
        assert tick > published
        assert cluster.gateway.add_input(ignition, key=f"input-{number}") == tick
        keys = [(first + tick, *rest) for first, *rest in ignition["spot"]["keys"]]
        scenario.spots.append(spot(*keys, rounds=ignition["spot"]["rounds"]))
    records = cluster.stream(tick + 50)
    assert_published(records, reference_with_logged_inputs(cluster, path, len(records)))
    from_the_start = golden.reference(scenario.write(cluster.folder), "--ticks", len(records))
    assert [record["totals"] for record in records] == [record["totals"] for record in from_the_start]


def test_an_acknowledged_input_outlives_a_rollback_and_a_crash(up, tmp_path):
    path = steady_fire(ENDLESS, radius=40).write(tmp_path)
    cluster = up(path, 3, tick_ms=20, checkpoint_every=0)
    cluster.await_tick(5)
    first = cluster.gateway.add_input(IGNITIONS[0], key="first")
    os.kill(victim(cluster, "worker")["pid"], signal.SIGKILL)
    second = cluster.gateway.add_input(IGNITIONS[2], key="second")
    before = cluster.stream(first + 5)
    cluster.crash()

    cluster = up(path, 2, tick_ms=20)
    assert cluster.gateway.add_input(IGNITIONS[2], key="second") == second
    assert cluster.gateway.add_input(IGNITIONS[0], key="first") == first
    records = cluster.stream(second + 30)
    expected = reference_with_logged_inputs(cluster, path, len(records))
    assert_published(before, expected)
    assert_published(records, expected)
    assert len({record["totals"]["cells"] > 30_000 for record in records}) == 2
