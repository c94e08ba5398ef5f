"""Runs that press on --worker-memory in ways other than plain growth, which test_elastic.py has."""

import os
import re
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import CUTOVERS, assert_complete, assert_undisturbed, eventually
from harness.usage import MIB, status_bytes
from hotspot import Hotspot, spot

CENTRE = 1 << 20


def disc(folder, radius, ticks, ember_rate=1000, ember_reach=200):
    """All alight from tick 0. A radius of 1,000 is 26 MiB of tiles."""
    keys = [(tick, CENTRE, CENTRE, radius, 0) for tick in (0, ticks)]
    return Hotspot([spot(*keys)], ticks, ember_rate=ember_rate, ember_reach=ember_reach).write(folder)


def await_end(cluster):
    def ended(status):
        return status["state"] == "finished" or status["reason"].startswith("out of memory")

    return cluster.await_status("the last tick, or a halt for memory", ended)


def assert_within(cluster, memory_mib):
    assert max(status_bytes(worker["pid"], "VmHWM") for worker in cluster.processes("worker")) <= memory_mib * MIB


def test_a_first_ignition_is_not_taken_for_growth(up, reference, tmp_path):
    scenario = disc(tmp_path, 1200, ticks=30)
    cluster = up(scenario, 2, worker_memory="96MiB", stay=True)
    assert await_end(cluster)["state"] == "finished"
    assert_undisturbed(cluster.stream(29), reference(scenario))


def test_the_sent_log_gives_way_to_tiles(up, tmp_path):
    """The workers send each other far more than they can hold, nothing is saved, and then the fire fills them."""
    keys = [(0, CENTRE, CENTRE, 600, 0), (300, CENTRE, CENTRE, 600, 0), (330, CENTRE, CENTRE, 1000, 0)]
    scenario = Hotspot([spot(*keys, (350, *keys[-1][1:]))], 350, ember_rate=16000, ember_reach=600).write(tmp_path)
    cluster = up(scenario, 2, worker_memory="96MiB", recovery="rebuild", checkpoint_every=0, tick_ms=0, stay=True)
    status = await_end(cluster)
    assert (status["state"], status["generation"]) == ("finished", 1)
    assert_within(cluster, 96)


def test_many_huge_queries_at_once(up, tmp_path):
    cluster = up(disc(tmp_path, 1000, ticks=1_000_000), 2, worker_memory="96MiB", checkpoint_every=0.3)
    cluster.await_tick(5)

    def ask(number):
        window = f"x={CENTRE - 500 + number}&y={CENTRE - 500}&width=1000&height=1000"
        return cluster.gateway.request("GET", f"/v1/cells?{window}&format=npy").status

    with ThreadPoolExecutor(24) as pool:
        statuses = set(pool.map(ask, range(48)))
    assert {200} <= statuses <= {200, 503}
    assert_within(cluster, 96)


def test_the_shape_of_a_window_costs_no_memory(up, tmp_path):
    """Each has as many patches as maxima may have, and nearly all of them are empty."""
    cluster = up(disc(tmp_path, 850, ticks=1_000_000), 2, worker_memory="64MiB", checkpoint_every=0.3)
    cluster.await_tick(5, "saved_tick")
    patches = 1 << 21
    for x, y, columns, rows in [(CENTRE, 0, 1, patches), (0, CENTRE, patches, 1), (0, CENTRE - 512, patches >> 1, 2)]:
        answer = cluster.gateway.get("/v1/cells", x=x, y=y, width=3 * columns, height=3 * rows, step=3, reduce="max")
        assert answer.json()["rows"]
    assert_within(cluster, 64)


def test_a_worker_says_by_the_type_of_its_problem_that_it_lacks_memory(up, tmp_path):
    cluster = up(disc(tmp_path, 850, ticks=1_000_000), 2, worker_memory="64MiB")
    cluster.await_tick(5)
    reply = cluster.gateway.request("GET", f"/v1/cells?x={CENTRE - 900}&y={CENTRE - 900}&width=1800&height=1800")
    assert (reply.status, reply.json()["type"]) == (503, "urn:tickgrid:problem:worker-short-of-memory")


def test_every_cell_throws_an_ember_from_the_first_tick(up, tmp_path):
    cluster = up(disc(tmp_path, 2200, 30, 65536), 2, tick_ms=0, worker_memory="224MiB", checkpoint_every=0.1, stay=True)
    await_end(cluster)
    assert_within(cluster, 224)


def test_embers_that_fall_on_empty_land_are_weighed(up, reference, tmp_path):
    scenario = disc(tmp_path, 1100, ticks=20, ember_rate=65536, ember_reach=30_000)
    cluster = up(scenario, 8, tick_ms=0, worker_memory="64MiB", checkpoint_every=0.1, stay=True)
    advice = set()
    while (status := await_end(cluster))["state"] != "finished":
        assert_within(cluster, 64)
        needed = int(re.search(r"needs (\d+) workers", status["reason"])[1])
        assert needed <= 20
        advice.add(needed)
        assert len(advice) == 1, "the operator was told one number, and then another"
        cluster.scale(needed)
        cluster.await_status("the newcomers to count", lambda now: now["reason"] != status["reason"])
    assert_within(cluster, 64)
    assert_complete(cluster.stream(19), reference(scenario))


@pytest.mark.parametrize("cutover", CUTOVERS)
def test_a_worker_takes_all_of_another_at_once(up, tmp_path, cutover):
    scenario = disc(tmp_path, 1600, ticks=1_000_000)
    cluster = up(scenario, 2, tick_ms=50, worker_memory="224MiB", checkpoint_every=0.05, cutover=cutover)
    cluster.await_tick(10)
    assert_within(cluster, 224)
    cluster.scale(1)
    cluster.await_tick(cluster.await_workers(1)["tick"] + 10, "saved_tick")
    eventually("the other to exit", lambda: len(cluster.processes("worker")) == 1)
    assert_within(cluster, 224)


def test_a_drain_that_does_not_fit_does_not_halt_a_recovery(up, tmp_path):
    scenario = disc(tmp_path, 1300, ticks=1_000_000)
    cluster = up(scenario, 2, tick_ms=50, worker_memory="112MiB", checkpoint_every=0.2)
    cluster.await_tick(10, "saved_tick")
    leaver, other = cluster.processes("worker")
    cluster.gateway.post(f"/v1/workers/{leaver['id']}/drain")
    os.kill(other["pid"], signal.SIGKILL)
    status = cluster.await_status("a second generation", lambda status: status["generation"] > 1)
    cluster.await_tick(status["tick"] + 10)
