"""The parts of a large input whose logging was cut short give their room to the next input."""

import json
import os
import signal
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from cluster import assert_published, eventually, tickgrid
from fires import CALM, write_scenario
from test_input_limits import submit
from test_inputs import ENDLESS, reference_with_logged_inputs

NOISE = np.random.default_rng(1).integers(0, 20, (256, 256))
BAND = {"wind_m_s": NOISE.tolist(), "wind_from_deg": (18 * NOISE).tolist()}
# It has over a dozen parts, and a worker has room for it only once.
WEATHER = {"kind": "forecast", "square_m": 60, "bands": [BAND] * 4, "band_s": 36_000, "first_band_s": 0}
SMALL_WORKER = {"worker_memory": "56MiB", "threads": 1}
WIND = {"kind": "wind", "speed_m_s": 3, "from_deg": 45}


def count_parts(cluster):
    inputs = [json.loads(line)["input"] for line in cluster.gateway.get("/v1/inputs").body.splitlines()]
    return sum(one["kind"] == "part" and "cells" in one for one in inputs)


@pytest.fixture
def scenario(tmp_path):
    landscape = dict(generate="uniform", fuel=102, side_m=15_360)
    return write_scenario(
        tmp_path, ENDLESS, landscape=landscape, weather=CALM, tick_s=1, ignitions=[dict(x=100, y=100, radius_m=60)]
    )


@pytest.fixture
def abandoned(up, scenario):
    """The leader has frozen among the weather's parts, and then every process has died."""
    cluster = up(scenario, 1, environment={"TICKGRID_STRIKE": "input_bound:11:stop"}, **SMALL_WORKER)
    cluster.await_tick(3)
    os.kill(next(one["pid"] for one in cluster.processes("coordinator") if one["id"] == 1), signal.SIGSTOP)
    with ThreadPoolExecutor(1) as pool:
        pool.submit(submit, cluster, WEATHER, "first")
        eventually("it to freeze", lambda: '"strike"' in (cluster.run_dir / "logs/coordinator-0.log").read_text())
        cluster.crash()
    cluster = up(scenario, 1, **SMALL_WORKER)
    eventually("the parts to be witnessed", lambda: count_parts(cluster))
    return cluster


def assert_equals_reference(cluster, scenario, tick):
    records = cluster.stream(tick + 10)
    expected = reference_with_logged_inputs(cluster, scenario, len(records))
    assert_published(records, expected)


def test_another_large_input_has_their_room(abandoned, scenario):
    reply = submit(abandoned, WEATHER, "second")
    assert reply.status == 200, reply.body
    assert_equals_reference(abandoned, scenario, reply.json()["tick"])
    assert submit(abandoned, WEATHER, "third").status == 409


def test_a_retry_brings_them_again_and_survives_a_crash_and_a_rescue(abandoned, up, scenario, tmp_path):
    abandoned.gateway.add_input(WIND, "wind")
    assert count_parts(abandoned) == 0
    tick = abandoned.gateway.add_input(WEATHER, "first")
    assert_equals_reference(abandoned, scenario, tick)
    log = abandoned.gateway.get("/v1/inputs").body
    abandoned.crash()

    rescue = tickgrid("snapshot", "--stores", abandoned.run_dir, "--out", tmp_path / "rescued")
    assert rescue.returncode == 0, rescue.stderr
    cluster = up(scenario, 1, **SMALL_WORKER)
    assert cluster.gateway.add_input(WEATHER, "first") == tick
    assert cluster.gateway.get("/v1/inputs").body == log
    assert_equals_reference(cluster, scenario, tick)
    assert (tmp_path / "rescued/inputs.jsonl").read_bytes() == log


def test_the_parts_of_a_dropped_input_stay_for_the_undo(up, scenario, tmp_path):
    def amend(*words):
        before = cluster.gateway.status()["run"]
        done = tickgrid("amend", "--dir", cluster.run_dir, *words)
        assert done.returncode == 0, done.stderr
        cluster.await_status("the new run", lambda now: now["run"] not in (None, before) and now["state"] == "running")

    cluster = up(scenario, 1, tick_ms=20)
    cluster.await_tick(3)
    tick = cluster.gateway.add_input(WEATHER, "first")
    cluster.await_tick(tick)
    *parts, last = cluster.gateway.get("/v1/inputs").body.splitlines()
    amend("--drop", len(parts))
    cluster.await_tick(tick)
    cluster.gateway.add_input(WIND, "wind")
    assert count_parts(cluster) == len(parts)
    (tmp_path / "undo.jsonl").write_bytes(last)
    amend("--add", tmp_path / "undo.jsonl")
    assert last in cluster.gateway.get("/v1/inputs").body.splitlines()
